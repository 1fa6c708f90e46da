//! The data-flow graph of a function's float values, and the choice of canonicalization sites.

use super::classify::Shape;
use super::{Insertion, Site};

pub(super) type Node = u32;

/// Any value whose NaN bits must be preserved.
pub(super) const EXACT: Node = 0;
/// Any value that no canonicalization would change.
pub(super) const CANONICAL: Node = 1;

/// What may reach a node. The lattice has a height of at most 13, so propagation is linear.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Origins {
    /// Bit `shape` is set if a pending value of that shape may.
    pending_shapes: u8,
    has_exact_value: bool,
    /// The deepest loop nesting among the producers of the pending values.
    loop_depth: u8,
}

impl Origins {
    const MAXIMUM_LOOP_DEPTH: usize = 8;

    fn join(self, other: Self) -> Self {
        Self {
            pending_shapes: self.pending_shapes | other.pending_shapes,
            has_exact_value: self.has_exact_value | other.has_exact_value,
            loop_depth: self.loop_depth.max(other.loop_depth),
        }
    }

    /// Returns the shape in which the value can be canonicalized, if there is one.
    fn get_uniform_shape(self) -> Option<Shape> {
        let shape = Shape::ALL.into_iter().find(|&shape| self.pending_shapes == 1 << shape as u8);
        shape.filter(|_| !self.has_exact_value)
    }
}

/// The value of `source` may become that of `target`.
#[derive(Clone, Copy)]
pub(super) struct Edge {
    pub source: Node,
    pub target: Node,
    /// Where the value can be canonicalized before it takes this edge.
    pub site: Site,
    pub site_loop_depth: u32,
}

/// An operand of an instruction that is not a mere copy.
pub(super) struct Use {
    pub node: Node,
    pub site: Site,
    /// The shape whose NaN bits the instruction ignores.
    pub ignored_shape: Option<Shape>,
}

pub(super) struct Graph {
    origins: Vec<Origins>,
    /// For an arithmetic node, the canonicalization that directly follows its instruction.
    definitions: Vec<Option<Insertion>>,
    edges: Vec<Edge>,
    uses: Vec<Use>,
}

impl Graph {
    pub fn new() -> Self {
        let exact = Origins { has_exact_value: true, ..Origins::default() };
        Self {
            origins: vec![exact, Origins::default()],
            definitions: vec![None, None],
            edges: Vec::new(),
            uses: Vec::new(),
        }
    }

    /// Adds a node that takes its value from its incoming edges.
    pub fn add_merge(&mut self) -> Node {
        self.origins.push(Origins::default());
        self.definitions.push(None);
        self.origins.len() as Node - 1
    }

    pub fn add_arithmetic(&mut self, site: Site, shape: Shape, loop_depth: usize) -> Node {
        let loop_depth = loop_depth.min(Origins::MAXIMUM_LOOP_DEPTH) as u8;
        let pending_shapes = 1 << shape as u8;
        self.origins.push(Origins { pending_shapes, has_exact_value: false, loop_depth });
        self.definitions.push(Some(Insertion { site, shape }));
        self.origins.len() as Node - 1
    }

    pub fn add_edge(&mut self, edge: Edge) {
        match edge.source {
            EXACT => self.origins[edge.target as usize].has_exact_value = true,
            CANONICAL => {}
            _ => self.edges.push(edge),
        }
    }

    pub fn add_use(&mut self, operand: Use) {
        if operand.node != EXACT && operand.node != CANONICAL {
            self.uses.push(operand);
        }
    }

    /// Returns, in instruction order, canonicalizations after which no use observes a pending NaN.
    pub fn find_insertions(mut self) -> Vec<Insertion> {
        self.propagate_origins();
        let mut insertions = Vec::new();
        // Observed nodes that cannot be canonicalized as a whole: their inputs must be.
        let mut worklist = Vec::new();
        for &Use { node, site, ignored_shape } in &self.uses {
            let origins = self.origins[node as usize];
            let ignored_mask = ignored_shape.map_or(0, |shape| 1 << shape as u8);
            if origins.pending_shapes & !ignored_mask != 0 {
                match origins.get_uniform_shape() {
                    Some(shape) => insertions.push(Insertion { site, shape }),
                    None => worklist.push(node),
                }
            }
        }

        let offsets = self.sort_edges(|edge| edge.target);
        let mut is_visited = vec![false; self.origins.len()];
        while let Some(node) = worklist.pop() {
            let node = node as usize;
            if std::mem::replace(&mut is_visited[node], true) {
                continue;
            }
            insertions.extend(self.definitions[node]);
            for edge in &self.edges[offsets[node]..offsets[node + 1]] {
                let origins = self.origins[edge.source as usize];
                // A definition may feed many edges, so an edge is better only outside its loop.
                match origins.get_uniform_shape() {
                    Some(shape) if edge.site_loop_depth < origins.loop_depth.into() => {
                        insertions.push(Insertion { site: edge.site, shape })
                    }
                    _ => worklist.push(edge.source),
                }
            }
        }
        insertions.sort_unstable();
        insertions.dedup();
        insertions
    }

    fn propagate_origins(&mut self) {
        let offsets = self.sort_edges(|edge| edge.source);
        let mut worklist: Vec<usize> = (0..self.origins.len()).rev().collect();
        while let Some(source) = worklist.pop() {
            for edge in &self.edges[offsets[source]..offsets[source + 1]] {
                let target = edge.target as usize;
                let joined = self.origins[target].join(self.origins[source]);
                if std::mem::replace(&mut self.origins[target], joined) != joined {
                    worklist.push(target);
                }
            }
        }
    }

    /// Groups the edges by node: those of node `i` are at `offsets[i]..offsets[i + 1]`.
    fn sort_edges(&mut self, get_node: impl Fn(&Edge) -> Node) -> Vec<usize> {
        self.edges.sort_unstable_by_key(&get_node);
        let mut offsets = vec![0; self.origins.len() + 1];
        for edge in &self.edges {
            offsets[get_node(edge) as usize + 1] += 1;
        }
        for node in 1..offsets.len() {
            offsets[node] += offsets[node - 1];
        }
        offsets
    }
}
