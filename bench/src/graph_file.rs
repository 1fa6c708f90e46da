//! Writes graphs in Hashfold's JSON Lines format.

use crate::graph::{Action, Graph, Operand, Partition, Step};
use anyhow::{Context, Result};
use blake3::Hash;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

/// Formats an operand as its line's name.
impl fmt::Display for Operand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Input(index) => write!(formatter, "input{index:08}"),
            Self::Step(index) => write!(formatter, "step{index}"),
        }
    }
}

/// Writes the job. `input_hashes` covers every input.
pub fn write_job(
    path: &Path,
    graph: &Graph,
    input_hashes: &BTreeMap<usize, Hash>,
    salt: &str,
) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for index in 0..graph.inputs.len() {
        let hash =
            input_hashes.get(&index).with_context(|| format!("input {index} has no hash"))?;
        writeln!(file, r#"{{"name":"{}","hash":"{hash}"}}"#, Operand::Input(index))?;
    }
    let salt_field = format!(r#","salt":{}"#, serde_json::to_string(salt)?);
    for (index, step) in graph.steps.iter().enumerate() {
        write_step(&mut file, index, step, if salt.is_empty() { "" } else { &salt_field })?;
    }
    Ok(file.flush()?)
}

/// Writes a graph for `hashfold upload`: the files of `inputs`, named like their lines, and the
/// steps that depend on them, because Hashfold stores an input near its consumer.
/// Operands outside the batch are left out. The graph is never executed.
pub fn write_upload_batch(
    path: &Path,
    graph: &Graph,
    inputs: &BTreeSet<usize>,
    partitions: &[Partition],
) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    let mut written: HashSet<Operand> = inputs.iter().map(|&index| Operand::Input(index)).collect();
    for &index in inputs {
        writeln!(file, r#"{{"name":"{0}","file":"{0}"}}"#, Operand::Input(index))?;
    }
    if !graph.is_uploaded_with_steps {
        return Ok(file.flush()?);
    }
    for module in (0..graph.module_count).filter(|module| !inputs.contains(module)) {
        writeln!(file, r#"{{"name":"{}","text":""}}"#, Operand::Input(module))?;
    }
    let is_in_batch =
        |partition: &&Partition| inputs.range(partition.inputs.clone()).next().is_some();
    let partition_steps =
        partitions.iter().filter(is_in_batch).flat_map(|partition| partition.steps.clone());
    for index in partition_steps.chain(graph.get_final_steps()) {
        let mut step = graph.steps[index].clone();
        step.operands.retain(|operand| written.contains(operand));
        if !step.operands.is_empty() {
            step.is_output = false;
            write_step(&mut file, index, &step, "")?;
            written.insert(Operand::Step(index));
        }
    }
    Ok(file.flush()?)
}

fn write_step(
    file: &mut impl Write,
    index: usize,
    step: &Step,
    salt_field: &str,
) -> io::Result<()> {
    write!(file, r#"{{"name":"{}""#, Operand::Step(index))?;
    match &step.action {
        Action::Select(entry) => {
            write!(file, r#","select":"{}","path":"{entry}""#, step.operands[0])?
        }
        Action::SelectRange { offset, length } => {
            let blob = step.operands[0];
            write!(file, r#","select":"{blob}","offset":{offset},"length":{length}"#)?
        }
        Action::Kernel(arguments) | Action::DirectoryKernel(arguments) => {
            let (module, arguments) =
                (Operand::Input(step.module), arguments.replace(' ', r#"",""#));
            write!(
                file,
                r#","procedure":"{module}","args":["{arguments}"]{salt_field},"inputs":["#
            )?;
            for (position, operand) in step.operands.iter().enumerate() {
                write!(file, r#"{}"{operand}""#, if position == 0 { "" } else { "," })?;
            }
            write!(file, "]")?;
        }
    }
    if matches!(step.action, Action::DirectoryKernel(_)) {
        write!(file, r#","result":"directory""#)?;
    }
    writeln!(file, "{}}}", if step.is_output { r#","output":true"# } else { "" })
}
