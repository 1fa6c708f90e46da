//! Writes graph files whose steps run the `toolbox` procedure.

use super::Workspace;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};

pub fn get_module_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../procedures/modules/{name}.wasm"))
}

pub struct GraphText {
    pub lines: Vec<Value>,
}

impl GraphText {
    /// Starts with the line `toolbox`.
    pub fn new() -> Self {
        Self { lines: vec![json!({"name": "toolbox", "file": get_module_path("toolbox")})] }
    }

    pub fn add_line(&mut self, line: Value) -> &mut Self {
        self.lines.push(line);
        self
    }

    /// Adds a step whose `args` are the words of `command`.
    pub fn add_step(&mut self, name: &str, command: &str, inputs: &[&str]) -> &mut Self {
        let args: Vec<_> = command.split(' ').collect();
        self.add_line(json!({"name": name, "procedure": "toolbox", "args": args, "inputs": inputs}))
    }

    /// Sets a key of the last line.
    pub fn set_key(&mut self, key: &str, value: impl Into<Value>) -> &mut Self {
        self.lines.last_mut().expect("there is a line")[key] = value.into();
        self
    }

    /// Adds a tree of `command` steps over `inputs`, whose root is `name`.
    pub fn add_reduction(
        &mut self,
        name: &str,
        command: &str,
        inputs: &[String],
        fan_in: usize,
    ) -> &mut Self {
        let mut level = inputs.to_vec();
        loop {
            let is_root = level.len() <= fan_in;
            let add_group = |group: &[String]| {
                let step =
                    if is_root { name.into() } else { format!("{name}-{}", self.lines.len()) };
                self.add_step(
                    &step,
                    command,
                    &group.iter().map(|input| &**input).collect::<Vec<_>>(),
                );
                step
            };
            level = level.chunks(fan_in).map(add_group).collect();
            if is_root {
                return self;
            }
        }
    }

    pub fn format_text(&self) -> String {
        self.lines.iter().map(|line| format!("{line}\n")).collect()
    }

    pub fn write_file(&self, workspace: &Workspace, relative_path: &str) {
        workspace.write_file(relative_path, self.format_text());
    }
}
