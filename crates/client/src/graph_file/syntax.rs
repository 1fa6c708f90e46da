//! The JSON shape of one line. The types are not recursive, so nesting cannot exhaust the stack.

use hashfold_model::{Hash, Limits, ResultMode};
use serde::de::{Deserializer, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, de};
use std::{borrow::Cow, fmt};

/// A string that borrows from the file unless it contains an escape sequence.
#[derive(Deserialize)]
#[serde(transparent)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// A map's entries in file order, repeated keys included, or a list's items.
pub enum Entries<'a> {
    Map(Vec<(Text<'a>, Text<'a>)>),
    List(Vec<Text<'a>>),
}

struct EntriesVisitor;

impl<'de> Visitor<'de> for EntriesVisitor {
    type Value = Entries<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map or list of strings")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Entries<'de>, A::Error> {
        let entries = std::iter::from_fn(|| map.next_entry().transpose());
        entries.collect::<Result<_, _>>().map(Entries::Map)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Entries<'de>, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(list)).map(Entries::List)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Entries<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(EntriesVisitor)
    }
}

/// A non-negative integer, which may be written as `4096.0` or `2e9`.
#[derive(Clone, Copy)]
pub struct Integer(pub u64);

struct IntegerVisitor;

impl Visitor<'_> for IntegerVisitor {
    type Value = Integer;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a non-negative integer, with plain digits from 2^53 on")
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Integer, E> {
        Ok(Integer(value))
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Integer, E> {
        // A larger value may have been rounded.
        let is_exact = value.fract() == 0.0 && (0.0..(1u64 << 53) as f64).contains(&value);
        let integer = is_exact.then_some(Integer(value as u64));
        integer.ok_or_else(|| E::invalid_value(de::Unexpected::Float(value), &self))
    }
}

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(IntegerVisitor)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct LimitFields {
    memory_bytes: Option<Integer>,
    fuel: Option<Integer>,
    output_bytes: Option<Integer>,
}

struct LimitsVisitor;

impl<'de> Visitor<'de> for LimitsVisitor {
    type Value = LimitFields;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map of limits")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<LimitFields, A::Error> {
        LimitFields::deserialize(de::value::MapAccessDeserializer::new(map))
    }
}

/// The derived function would also accept a list.
impl<'de> Deserialize<'de> for LimitFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(LimitsVisitor)
    }
}

impl LimitFields {
    pub fn to_limits(&self) -> Limits {
        let defaults = Limits::default();
        Limits {
            memory_bytes: self.memory_bytes.map_or(defaults.memory_bytes, |limit| limit.0),
            fuel: self.fuel.map_or(defaults.fuel, |limit| limit.0),
            output_bytes: self.output_bytes.map_or(defaults.output_bytes, |limit| limit.0),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fields<'a> {
    #[serde(borrow)]
    pub name: Text<'a>,
    pub file: Option<Text<'a>>,
    pub hash: Option<Hash>,
    pub r#ref: Option<String>,
    pub text: Option<Text<'a>>,
    pub procedure: Option<Text<'a>>,
    pub args: Option<Vec<String>>,
    pub env: Option<Entries<'a>>,
    pub inputs: Option<Entries<'a>>,
    pub mounts: Option<Entries<'a>>,
    pub references: Option<Entries<'a>>,
    pub thunks: Option<Entries<'a>>,
    pub salt: Option<String>,
    pub result: Option<ResultMode>,
    pub limits: Option<LimitFields>,
    pub select: Option<Text<'a>>,
    pub path: Option<String>,
    pub offset: Option<Integer>,
    pub length: Option<Integer>,
    pub output: Option<bool>,
}

impl<'a> Fields<'a> {
    pub fn parse(text: &'a str) -> Result<Self, String> {
        if !text.starts_with('{') {
            let start: String = text.chars().take(40).collect();
            let hint = if text.starts_with('[') { "; `jq -c '.[]'` converts an array" } else { "" };
            return Err(format!("expected one JSON object on each line, found {start:?}{hint}"));
        }
        serde_json::from_str(text).map_err(|error| describe_error(text, &error))
    }

    /// Checks that exactly one key defines the line, and that every other key applies to it.
    pub fn validate_keys(&self) -> Result<(), String> {
        let defining_keys = [
            ("file", self.file.is_some()),
            ("hash", self.hash.is_some()),
            ("ref", self.r#ref.is_some()),
            ("text", self.text.is_some()),
            ("procedure", self.procedure.is_some()),
            ("select", self.select.is_some()),
        ];
        let mut present_keys = defining_keys.iter().filter(|key| key.1).map(|key| key.0);
        let kind = present_keys.next().ok_or(
            r#"expected one of the keys "file", "hash", "ref", "text", "procedure" and "select""#,
        )?;
        if let Some(other_kind) = present_keys.next() {
            return Err(format!("the keys {kind:?} and {other_kind:?} exclude each other"));
        }
        let (is_application, is_selection) = (self.procedure.is_some(), self.select.is_some());
        let is_step = is_application || is_selection;
        let optional_keys = [
            ("args", self.args.is_some(), is_application),
            ("env", self.env.is_some(), is_application),
            ("inputs", self.inputs.is_some(), is_application),
            ("mounts", self.mounts.is_some(), is_application),
            ("references", self.references.is_some(), is_application),
            ("thunks", self.thunks.is_some(), is_application),
            ("salt", self.salt.is_some(), is_step),
            ("result", self.result.is_some(), is_application),
            ("path", self.path.is_some(), is_selection),
            ("offset", self.offset.is_some(), is_selection),
            ("length", self.length.is_some(), is_selection),
            ("limits", self.limits.is_some(), is_step),
            ("output", self.output == Some(true), is_step),
        ];
        match optional_keys.iter().find(|(_, is_present, is_allowed)| *is_present && !is_allowed) {
            Some((key, ..)) => Err(format!("the key {key:?} does not apply to a {kind:?} line")),
            None => Ok(()),
        }
    }
}

/// The keys of a valid line that name an input.
#[derive(Deserialize)]
pub struct InputFields<'a> {
    /// The digits as they are in the file.
    #[serde(borrow)]
    pub hash: Option<&'a str>,
    pub file: Option<String>,
}

impl<'a> InputFields<'a> {
    /// `bytes` start with the line. Returns `None` if its hash has an escape sequence.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        Self::deserialize(&mut serde_json::Deserializer::from_slice(bytes)).ok()
    }
}

/// Parses `text` again to find the key that holds the error, which the fast path does not track.
fn describe_error(text: &str, error: &serde_json::Error) -> String {
    const MAX_MESSAGE_CHARS: usize = 400;
    let message = error.to_string();
    let message = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
    let message: String = message.chars().take(MAX_MESSAGE_CHARS).collect();
    if error.is_eof() {
        return format!(
            "malformed JSON: {message}; an object must end on the line where it starts, \
             and `jq -c .` joins an indented one"
        );
    }
    if message == "trailing characters" {
        let column = error.column();
        return format!("{message} at column {column}: expected LF or CRLF after each object");
    }
    if !error.is_data() {
        let column = error.column();
        let rest = &text[text.floor_char_boundary(column.saturating_sub(1))..];
        return format!("malformed JSON at column {column}: {message}, at `{rest:.20}`");
    }
    if let Some((problem, key)) = message.split_once(" field `")
        && matches!(problem, "unknown" | "duplicate" | "missing")
    {
        return format!("{problem} key `{key}");
    }
    let mut deserializer = serde_json::Deserializer::from_str(text);
    match serde_path_to_error::deserialize::<_, Fields>(&mut deserializer) {
        Err(error) => format!("key `{:.100}`: {message}", error.path().to_string()),
        Ok(_) => message,
    }
}
