//! Measures what an encoded graph would occupy once decoded, without allocating.
//!
//! An empty string takes 1 byte encoded and 24 decoded, and an operation 2 and about 100. The types
//! here mirror the layout of [`crate::GraphTables`].

use super::Template;
use super::columns::ColumnSizes;
use crate::{
    Application, Edge, Graph, Hash, Label, Limits, Operation, ResultMode, Step, StepIndex, wire,
};
use serde::Deserialize;
use serde::de::{Deserializer, SeqAccess, Visitor};
use std::{fmt, marker::PhantomData};

/// An encoded value, with the memory that it would occupy inside a vector.
trait Measure: Sized {
    fn count_bytes(&self) -> u64 {
        size_of::<Self>() as u64
    }

    fn is_counted(&self) -> bool {
        true
    }
}

/// The memory of the items, and the number of those that are counted.
struct Sequence<T>(u64, u64, PhantomData<T>);

impl<'de, T: Deserialize<'de> + Measure> Deserialize<'de> for Sequence<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(0, 0, PhantomData))
    }
}

impl<'de, T: Deserialize<'de> + Measure> Visitor<'de> for Sequence<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element::<T>()? {
            self.0 += item.count_bytes();
            self.1 += u64::from(item.is_counted());
        }
        Ok(self)
    }
}

/// A string, or a literal, whose header is about as large.
type Text<'a> = &'a [u8];

impl Measure for Text<'_> {
    fn count_bytes(&self) -> u64 {
        (size_of::<String>() + self.len()) as u64
    }
}

impl Measure for (Text<'_>, Text<'_>) {
    fn count_bytes(&self) -> u64 {
        self.0.count_bytes() + self.1.count_bytes()
    }
}

impl Measure for Hash {}
impl Measure for Limits {}
impl Measure for Step {}
impl Measure for Edge {}

/// Only outputs are counted.
type EncodedLabel<'a> = (Text<'a>, StepIndex, bool);

impl Measure for EncodedLabel<'_> {
    fn count_bytes(&self) -> u64 {
        (size_of::<Label<u32>>() + self.0.len()) as u64
    }

    fn is_counted(&self) -> bool {
        self.2
    }
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
enum EncodedOperation<'a> {
    Apply(
        Sequence<Text<'a>>,
        Sequence<(Text<'a>, Text<'a>)>,
        Sequence<Text<'a>>,
        Text<'a>,
        ResultMode,
    ),
    SelectPath(Text<'a>),
    SelectRange((u64, u64)),
    Collect(Sequence<Text<'a>>),
    SaltedSelect(crate::Selector<Text<'a>>, Text<'a>),
}

impl Measure for EncodedOperation<'_> {
    fn count_bytes(&self) -> u64 {
        let heap_bytes = match self {
            Self::Apply(args, env, paths, salt, _result) => {
                args.0 + env.0 + paths.0 + salt.len() as u64
            }
            Self::SelectPath(path) => path.len() as u64,
            Self::SelectRange(_range) => 0,
            Self::Collect(names) => names.0,
            Self::SaltedSelect(crate::Selector::Path(path), salt) => {
                (path.len() + salt.len()) as u64
            }
            Self::SaltedSelect(_, salt) => salt.len() as u64,
        };
        size_of::<Operation>() as u64 + heap_bytes
    }
}

/// The objects, literals and operations, with which every format starts.
type SharedTables<'a> = (Sequence<Hash>, Sequence<Text<'a>>, Sequence<EncodedOperation<'a>>);

/// What a graph will occupy, so that a node can refuse it before decoding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GraphSize {
    /// The memory of all tables.
    pub decoded_bytes: u64,
    pub object_count: u64,
    pub step_count: u64,
    pub edge_count: u64,
    pub output_count: u64,
}

impl GraphSize {
    /// `bytes` are a graph of format 3 without its header. Also returns what [`measure_tables`] does.
    pub(crate) fn from_columns(bytes: &[u8]) -> Result<(Self, u64), wire::DecodeError> {
        let ((objects, literals, operations), rest): (SharedTables, _) = wire::split_prefix(bytes)?;
        let ((limits, sizes), columns): ((Sequence<Limits>, ColumnSizes), _) =
            wire::split_prefix(rest)?;
        let ColumnSizes { step_count, edge_count, label_count, output_count, name_bytes } =
            sizes.check_length(columns)?;
        let columns = [
            (step_count, size_of::<Step>()),
            (edge_count, size_of::<Edge>()),
            (label_count, size_of::<Label<u32>>()),
            (name_bytes, 1),
        ];
        let column_bytes = columns.iter().map(|(count, size)| u64::from(*count) * *size as u64);
        let table_bytes = objects.0 + literals.0 + operations.0;
        let size = Self {
            decoded_bytes: table_bytes + limits.0 + column_bytes.sum::<u64>(),
            object_count: objects.1,
            step_count: step_count.into(),
            edge_count: edge_count.into(),
            output_count: output_count.into(),
        };
        Ok((size, table_bytes))
    }

    /// `bytes` start with the tables of a graph.
    pub(crate) fn from_tables(bytes: &[u8]) -> Result<Self, wire::DecodeError> {
        #[derive(Deserialize)]
        #[serde(bound(deserialize = "'de: 'a"))]
        struct Tables<'a> {
            objects: Sequence<Hash>,
            literals: Sequence<Text<'a>>,
            operations: Sequence<EncodedOperation<'a>>,
            limits: Sequence<Limits>,
            steps: Sequence<Step>,
            edges: Sequence<Edge>,
            labels: Sequence<EncodedLabel<'a>>,
        }
        let Tables { objects, literals, operations, limits, steps, edges, labels } =
            wire::decode_prefix(bytes)?;
        let sizes = [objects.0, literals.0, operations.0, limits.0, steps.0, edges.0, labels.0];
        Ok(Self {
            decoded_bytes: sizes.iter().sum(),
            object_count: objects.1,
            step_count: steps.1,
            edge_count: edges.1,
            output_count: labels.1,
        })
    }
}

impl Graph {
    /// The memory of all tables, as in [`GraphSize::decoded_bytes`].
    pub fn measure_decoded_bytes(&self) -> u64 {
        let Template { literals, operations, limits, steps, edges, labels } = &*self.template;
        let table_sizes = [
            size_of_val(&self.objects[..]),
            size_of_val(&literals[..]) + literals.iter().map(|bytes| bytes.len()).sum::<usize>(),
            size_of_val(&operations[..]),
            size_of_val(&limits[..]),
            size_of_val(&steps[..]),
            size_of_val(&edges[..]),
            size_of_val(&labels.entries[..]) + labels.names.len(),
        ];
        let measure_string = |text: &String| size_of::<String>() + text.len();
        let measure_strings = |operation: &Operation| match operation {
            Operation::Apply(Application { args, env, paths, salt, .. }) => {
                let variables = env.iter().flat_map(|(name, value)| [name, value]);
                args.iter().chain(variables).chain(paths).map(measure_string).sum::<usize>()
                    + salt.len()
            }
            Operation::Collect(names) => names.iter().map(measure_string).sum(),
            selection => selection.measure_encoding() as usize,
        };
        table_sizes.into_iter().chain(operations.iter().map(measure_strings)).sum::<usize>() as u64
    }
}

/// The memory for the objects, literals and operations of the graph that `bytes` encodes. In
/// `GraphTables`, the other tables take at most 11 times their encoded size.
pub(crate) fn measure_tables(bytes: &[u8]) -> Result<u64, wire::DecodeError> {
    let (objects, literals, operations): SharedTables = wire::decode_prefix(bytes)?;
    Ok(objects.0 + literals.0 + operations.0)
}
