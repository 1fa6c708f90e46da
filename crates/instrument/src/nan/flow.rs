//! Builds the data-flow graph by abstract interpretation of a function's instructions.
//!
//! Values are followed through locals, `select` and propagating instructions. Each label has one
//! merge node for each float local. Operands that cross a label or a call count as observed.

use super::Site;
use super::classify::{Behavior, Shape, classify_operator};
use super::graph::{CANONICAL, EXACT, Edge, Graph, Node, Use};
use crate::Error;
use crate::function::get_catch_label;
use wasmparser::{FuncValidator, FunctionBody, Operator, ValType, ValidatorResources};

/// The graph has an edge for each float local and branch, which is quadratic at worst. Its size is
/// limited to a multiple of the instruction count, and absolutely.
const WORK_PER_INSTRUCTION: usize = 64;
const MAXIMUM_WORK: usize = 1 << 22;

#[derive(Clone, Copy)]
struct Operand {
    node: Node,
    /// Directly after the instruction that pushed the operand.
    site: Site,
    site_loop_depth: usize,
}

#[derive(Default)]
struct Frame {
    is_loop: bool,
    /// The operand stack's height below the block's parameters.
    stack_height: usize,
    /// The length of `Interpreter::catch_targets` outside the block.
    catch_target_count: usize,
    /// The first of the label's consecutive merge nodes, once something branches to it.
    first_merge: Option<Node>,
    /// For a reachable `if` before its `else`: its index, and the locals on entry.
    else_state: Option<(usize, Vec<Node>)>,
}

struct Interpreter {
    graph: Graph,
    /// The indices of the float and vector locals, ascending.
    float_locals: Vec<u32>,
    /// The current value of each of `float_locals`.
    local_values: Vec<Node>,
    stack: Vec<Operand>,
    frames: Vec<Frame>,
    /// The indices of the frames to which the enclosing `try_table` blocks may branch.
    catch_targets: Vec<usize>,
    loop_depth: usize,
    is_reachable: bool,
    remaining_work: usize,
}

/// Returns `None` if the graph would exceed its size limit.
pub(super) fn build_graph(
    operators: &[Operator<'_>],
    body: &FunctionBody<'_>,
    mut validator: FuncValidator<&ValidatorResources>,
) -> Result<Option<Graph>, Error> {
    let parameter_count = validator.len_locals();
    validator.read_locals(&mut body.get_binary_reader())?;
    let is_float = |local: &u32| {
        matches!(
            validator.get_local_type(*local),
            Some(ValType::F32 | ValType::F64 | ValType::V128)
        )
    };
    let float_locals: Vec<u32> = (0..validator.len_locals()).filter(is_float).collect();
    let get_initial_value = |&local: &u32| if local < parameter_count { EXACT } else { CANONICAL };
    let mut interpreter = Interpreter {
        graph: Graph::new(),
        local_values: float_locals.iter().map(get_initial_value).collect(),
        float_locals,
        stack: Vec::new(),
        frames: vec![Frame::default()],
        catch_targets: Vec::new(),
        loop_depth: 0,
        is_reachable: true,
        remaining_work: MAXIMUM_WORK.min(WORK_PER_INSTRUCTION * operators.len()),
    };
    let offset = body.range().start;
    for (index, operator) in operators.iter().enumerate() {
        let Some((pop_count, push_count)) = operator.operator_arity(&validator.visitor(offset))
        else {
            return Ok(None);
        };
        validator.op(offset, operator)?;
        interpreter.interpret_operator(index, operator, pop_count, push_count)?;
        if interpreter.remaining_work == 0 {
            return Ok(None);
        }
    }
    Ok(Some(interpreter.graph))
}

impl Interpreter {
    fn interpret_operator(
        &mut self,
        index: usize,
        operator: &Operator<'_>,
        pop_count: u32,
        push_count: u32,
    ) -> Result<(), Error> {
        let result = match *operator {
            Operator::LocalGet { local_index } => {
                let position = self.float_locals.binary_search(&local_index);
                position.map_or(EXACT, |position| self.local_values[position])
            }
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                let node = self.pop_operand().node;
                if let Ok(position) = self.float_locals.binary_search(&local_index) {
                    self.local_values[position] = node;
                }
                node
            }
            Operator::Drop => self.pop_operand().node,
            Operator::Select | Operator::TypedSelect { .. } => {
                self.pop_operand();
                let merge = self.graph.add_merge();
                for _ in 0..2 {
                    let operand = self.pop_operand();
                    self.add_operand_edge(operand, merge);
                }
                merge
            }
            _ => self.interpret_behavior(index, classify_operator(operator), pop_count),
        };
        self.interpret_control(index, operator)?;
        let site = Site::from_producer(index);
        let operand = Operand { node: result, site, site_loop_depth: self.loop_depth };
        self.stack.extend(std::iter::repeat_n(operand, push_count as usize));
        Ok(())
    }

    /// Consumes the operands, and returns the node of the results.
    fn interpret_behavior(&mut self, index: usize, behavior: Behavior, pop_count: u32) -> Node {
        let (ignored_shape, result) = match behavior {
            Behavior::Arithmetic { operand, result } => {
                let site = Site::from_producer(index);
                (Some(operand), self.graph.add_arithmetic(site, result, self.loop_depth))
            }
            Behavior::Ignoring(shape) => (Some(shape), EXACT),
            Behavior::Propagating(shape) => (Some(shape), self.graph.add_merge()),
            Behavior::Canonical => (None, CANONICAL),
            Behavior::Observing => (None, EXACT),
        };
        for _ in 0..pop_count {
            let operand = self.use_operand(ignored_shape);
            if let Behavior::Propagating(_) = behavior {
                self.add_operand_edge(operand, result);
                // The result may be a negated NaN, so it must not be canonicalized itself.
                self.add_operand_edge(Operand { node: EXACT, ..operand }, result);
            }
        }
        result
    }

    fn interpret_control(&mut self, index: usize, operator: &Operator<'_>) -> Result<(), Error> {
        use Operator::*;
        match operator {
            Block { .. } => self.push_frame(Frame::default()),
            If { .. } => {
                self.consume_work();
                let else_state = self.is_reachable.then(|| (index, self.local_values.clone()));
                self.push_frame(Frame { else_state, ..Frame::default() });
            }
            Loop { .. } => {
                self.push_frame(Frame { is_loop: true, ..Frame::default() });
                self.add_branch(index, self.get_frame_index(0));
                self.enter_label();
                self.loop_depth += 1;
            }
            TryTable { try_table } => {
                self.push_frame(Frame::default());
                for catch in &try_table.catches {
                    self.catch_targets.push(self.get_frame_index(get_catch_label(catch) + 1));
                }
            }
            Else => {
                self.add_branch(index, self.get_frame_index(0));
                self.enter_else();
            }
            End => self.end_block(index),
            Br { relative_depth } | BrIf { relative_depth } => {
                self.add_branch(index, self.get_frame_index(*relative_depth))
            }
            BrTable { targets } => {
                let mut depths: Vec<u32> = targets.targets().collect::<Result<_, _>>()?;
                depths.push(targets.default());
                depths.sort_unstable();
                depths.dedup();
                for depth in depths {
                    self.add_branch(index, self.get_frame_index(depth));
                }
            }
            Call { .. } | CallIndirect { .. } | Throw { .. } | ThrowRef => {
                for position in 0..self.catch_targets.len() {
                    self.add_branch(index, self.catch_targets[position]);
                }
            }
            _ => {}
        }
        if matches!(operator, Br { .. } | BrTable { .. } | Unreachable | Throw { .. } | ThrowRef)
            || matches!(operator, Return | ReturnCall { .. } | ReturnCallIndirect { .. })
        {
            self.is_reachable = false;
            let stack_height = self.get_innermost_frame().stack_height;
            self.stack.truncate(stack_height);
        }
        Ok(())
    }

    fn push_frame(&mut self, frame: Frame) {
        let (stack_height, catch_target_count) = (self.stack.len(), self.catch_targets.len());
        self.frames.push(Frame { stack_height, catch_target_count, ..frame });
    }

    fn get_frame_index(&self, relative_depth: u32) -> usize {
        self.frames.len() - 1 - relative_depth as usize
    }

    fn get_innermost_frame(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("a validated body has balanced blocks")
    }

    fn end_block(&mut self, index: usize) {
        let frame_index = self.get_frame_index(0);
        let frame = &self.frames[frame_index];
        if frame.is_loop {
            self.loop_depth -= 1;
        } else if frame.first_merge.is_some() || frame.else_state.is_some() {
            self.add_branch(index, frame_index);
            if let Some(if_index) = self.enter_else() {
                self.add_branch(if_index, frame_index);
            }
            self.enter_label();
        }
        self.catch_targets.truncate(self.frames[frame_index].catch_target_count);
        self.frames.pop();
    }

    /// Continues on the false edge of the innermost `if`. Returns its index if it is reachable.
    fn enter_else(&mut self) -> Option<usize> {
        let else_state = self.get_innermost_frame().else_state.take();
        self.is_reachable = else_state.is_some();
        let if_index;
        (if_index, self.local_values) = else_state?;
        Some(if_index)
    }

    /// Continues at the label of the innermost frame.
    fn enter_label(&mut self) {
        let first_merge = self.get_innermost_frame().first_merge;
        self.is_reachable = first_merge.is_some();
        if let Some(first_merge) = first_merge {
            self.local_values.iter_mut().zip(first_merge..).for_each(|(value, node)| *value = node);
        }
    }

    /// Records that the instruction at `index` may transfer the locals to the frame's label.
    fn add_branch(&mut self, index: usize, frame_index: usize) {
        self.consume_work();
        // Locals are dead at the function's own label.
        if !self.is_reachable || frame_index == 0 || self.remaining_work == 0 {
            return;
        }
        let first_merge = *self.frames[frame_index].first_merge.get_or_insert_with(|| {
            let first_merge = self.graph.add_merge();
            (1..self.float_locals.len()).for_each(|_| _ = self.graph.add_merge());
            first_merge
        });
        for (position, (&source, &local)) in
            self.local_values.iter().zip(&self.float_locals).enumerate()
        {
            self.graph.add_edge(Edge {
                source,
                target: first_merge + position as Node,
                site: Site { next_index: index as u32, local: Some(local) },
                site_loop_depth: self.loop_depth as u32,
            });
        }
    }

    /// Accounts for one pass over the float locals.
    fn consume_work(&mut self) {
        self.remaining_work = self.remaining_work.saturating_sub(1 + self.float_locals.len());
    }

    /// Unreachable code may pop more operands than its block has.
    fn pop_operand(&mut self) -> Operand {
        let has_operand = self.get_innermost_frame().stack_height < self.stack.len();
        let absent = Operand { node: EXACT, site: Site::from_producer(0), site_loop_depth: 0 };
        self.stack.pop_if(|_| has_operand).unwrap_or(absent)
    }

    fn use_operand(&mut self, ignored_shape: Option<Shape>) -> Operand {
        let operand = self.pop_operand();
        if self.is_reachable {
            self.graph.add_use(Use { node: operand.node, site: operand.site, ignored_shape });
        }
        operand
    }

    fn add_operand_edge(&mut self, operand: Operand, target: Node) {
        let Operand { node: source, site, site_loop_depth } = operand;
        self.graph.add_edge(Edge { source, target, site, site_loop_depth: site_loop_depth as u32 });
    }
}
