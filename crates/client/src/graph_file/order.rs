//! Finds a graph file's outputs, and orders its steps.

use super::{GraphFile, GraphFileError, LineIndex};

#[derive(Clone, Copy, PartialEq, Eq)]
enum VisitState {
    Unvisited,
    /// The line is an ancestor of the line being visited.
    Open,
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Enter(LineIndex),
    Exit(LineIndex),
}

impl GraphFile<'_> {
    pub(super) fn find_outputs(&self) -> Vec<bool> {
        let is_marked: Vec<_> =
            (0..self.line_count()).map(|line| self.get_summary(line).is_marked_output).collect();
        if is_marked.contains(&true) {
            return is_marked;
        }
        let mut is_output: Vec<_> = (0..self.line_count()).map(|line| self.is_step(line)).collect();
        for argument in self.arguments.iter().flatten() {
            is_output[argument.get_target() as usize] = false;
        }
        is_output
    }

    /// The depth-first post-order from the outputs, with siblings in file order. Steps that are
    /// close in this order share data, which upload placement and the planner rely on.
    pub(super) fn order_steps(&self) -> Result<Vec<LineIndex>, GraphFileError> {
        let outputs = (0..self.line_count()).filter(|line| self.is_output[*line]);
        let mut states = vec![VisitState::Unvisited; self.line_count()];
        let (mut order, mut stack) = (Vec::new(), Vec::new());
        for root in outputs.chain(0..self.line_count()) {
            if states[root] == VisitState::Unvisited && self.is_step(root) {
                stack.push(Action::Enter(root as LineIndex));
            }
            while let Some(action) = stack.pop() {
                match action {
                    Action::Exit(line) => {
                        states[line as usize] = VisitState::Closed;
                        order.push(line);
                    }
                    Action::Enter(line) => match states[line as usize] {
                        VisitState::Closed => {}
                        VisitState::Open => return Err(self.describe_cycle(line, &stack)),
                        VisitState::Unvisited => {
                            states[line as usize] = VisitState::Open;
                            stack.push(Action::Exit(line));
                            let child_start = stack.len();
                            let arguments = self.get_arguments(line as usize).iter();
                            let thunks = arguments.filter(|argument| argument.is_thunk());
                            stack.extend(thunks.map(|thunk| Action::Enter(thunk.get_target())));
                            stack[child_start..].sort_unstable_by(|left, right| right.cmp(left));
                        }
                    },
                }
            }
        }
        Ok(order)
    }

    fn describe_cycle(&self, line: LineIndex, stack: &[Action]) -> GraphFileError {
        const MAX_LISTED_COUNT: usize = 8;
        let format_name = |line: LineIndex| format!("{:?}", self.get_line(line as usize).name);
        let actions = stack.iter().skip_while(|action| **action != Action::Exit(line));
        let mut ancestors = actions.filter_map(|action| match action {
            Action::Exit(line) => Some(*line),
            Action::Enter(_) => None,
        });
        let mut names: Vec<_> =
            ancestors.by_ref().take(MAX_LISTED_COUNT).map(format_name).collect();
        if let omitted_count @ 1.. = ancestors.count() {
            names.push(format!("({omitted_count} more)"));
        }
        names.push(format_name(line));
        self.create_error(line, &format!("dependency cycle: {}", names.join(" -> ")))
    }
}
