//! `hashfold replay`: executes a bundle in this process, with no cluster, token or network.

use crate::descriptor::duplicate_descriptor;
use crate::destination::{is_standard_output, write_file};
use crate::{ExitStatus, output::Output};
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use hashfold_audit::{Bundle, Ceilings, PublicKey, Replay, ReplayError, replay_bundle};
use hashfold_client::api::{Answer, AnswerStatus};
use hashfold_client::{ClosureSource, is_bucket_url, write_closure};
use hashfold_model::{Handle, Hash, Kind, Tree};
use hashfold_sandbox::{EXECUTION_STACK_BYTES, Sandbox, SandboxOptions};
use std::io::{self, Write};
use std::path::PathBuf;
use std::{fs::File, sync::Arc};

#[derive(Args)]
pub struct ReplayArguments {
    /// A file from `export`, or - for standard input
    bundle: PathBuf,
    /// Write the reproduced result to this file or directory
    #[arg(short, long, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Require a receipt signed by this key, as printed by `receipt-key`
    #[arg(long, value_name = "KEY")]
    public_key: Option<PublicKey>,
    /// Allow any fuel and number of thunks; the replay of a false receipt may then never end
    #[arg(long)]
    unlimited: bool,
}

struct ReplayedResult(Replay);

impl ClosureSource for ReplayedResult {
    fn load_tree(&mut self, hash: Hash) -> io::Result<Arc<Tree>> {
        self.0.load_tree(hash)
    }

    fn write_blob(&mut self, blob: &Handle, file: &mut File) -> io::Result<()> {
        self.0.write_blob(blob, file)
    }
}

fn convert_error(error: ReplayError) -> anyhow::Error {
    let status = match error {
        ReplayError::Mismatch { .. } => ExitStatus::DeterminismFault,
        ReplayError::Aborted(_) | ReplayError::FailedStep { .. } => ExitStatus::StepFailed,
        ReplayError::LimitReached(_) => {
            let error = anyhow!("{error}; pass --unlimited if you trust the bundle to finish");
            return error.context(ExitStatus::StepFailed);
        }
        _ => return error.into(),
    };
    anyhow::Error::new(error).context(status)
}

pub fn run_replay(
    ReplayArguments { bundle: path, output: result_path, public_key, unlimited }: ReplayArguments,
    is_json: bool,
) -> Result<ExitStatus> {
    let describe_path = || path.display().to_string();
    if let Some(url) = &result_path {
        ensure!(!is_bucket_url(url), "{url:?} is a URL, expected a local file or directory");
    }
    let bundle =
        match duplicate_descriptor(&path, libc::STDIN_FILENO).with_context(describe_path)? {
            Some(stream) => Bundle::read(stream),
            None => Bundle::open(File::open(&path).with_context(describe_path)?),
        };
    let bundle = bundle.with_context(describe_path)?;
    let compiler_thread_count = crate::node_command::get_core_count() as usize;
    let sandbox = Sandbox::new(SandboxOptions {
        compiler_thread_count,
        always_uses_fallback: true,
        ..Default::default()
    })?;
    hashfold_sandbox::run_self_test(&sandbox)
        .context("this machine computes wrong results in the sandbox's self-test")?;
    // An awaited thunk is executed below the frames of the step that awaits it.
    let builder = std::thread::Builder::new().stack_size(2 * EXECUTION_STACK_BYTES);
    let ceilings = if unlimited { Ceilings::UNLIMITED } else { Ceilings::DEFAULT };
    let thread =
        builder.spawn(move || replay_bundle(bundle, public_key, Arc::new(sandbox), ceilings))?;
    let result = thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload));
    let mut replay = result.map_err(convert_error)?;
    let Replay { signing_key, execution_count, .. } = replay;
    let (computation, result) = (replay.receipt.computation, replay.receipt.result);

    eprintln!(
        "The replay reproduced the result. Executions: {execution_count}. Signing key: {signing_key}"
    );
    if public_key.is_none() {
        eprintln!("note: pass --public-key to check that this is the cluster's key");
    }
    if let Some(path) = result_path {
        match result.kind {
            Kind::Blob => write_file(&path, |writer| replay.write_blob(&result, writer))?,
            _ if is_standard_output(&path) => {
                bail!("the result is a tree; pass a directory to --output")
            }
            _ => write_closure(&mut ReplayedResult(replay), result, &path)?,
        }
        if is_standard_output(&path) {
            return Ok(ExitStatus::Success);
        }
    }
    let mut output = Output::new(is_json);
    let status = AnswerStatus::Ok(result);
    output.write_answers(&[Answer { name: None, computation, status }])?;
    output.flush()?;
    Ok(ExitStatus::Success)
}
