//! `hashfold cluster divergence` and `acknowledge-divergence`.

use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::output::Output;
use anyhow::Result;
use clap::ValueEnum;
use hashfold_client::api::{DivergenceAcknowledgement, DivergenceResolution, DivergenceStatus};
use std::io::Write;

#[derive(Clone, Copy, ValueEnum)]
pub enum ResolutionName {
    /// Make the disputed uploads readable. That undoes the deletions that followed them
    Uploads,
    /// Remove the disputed uploads permanently. That loses those that followed their deletions
    Removals,
}

fn print_disputed_uploads(global: &GlobalOptions, status: &DivergenceStatus) -> Result<()> {
    let mut output = Output::new(global.json);
    for upload in &status.disputed_uploads {
        output.write_record(upload, || format!("{}  {}", upload.hash, upload.tenant))?;
    }
    Ok(output.flush()?)
}

pub async fn print_divergence(global: &GlobalOptions) -> Result<()> {
    let status = connect(global)?.get_divergence().await?;
    print_disputed_uploads(global, &status)?;
    match status.is_open {
        true => eprintln!(
            "The control log has lost entries. Disputed uploads: {}. No removed object leaves the \
             disks until you run `hashfold cluster acknowledge-divergence`.",
            status.disputed_uploads.len()
        ),
        false => eprintln!("No divergence is open."),
    }
    Ok(())
}

pub async fn acknowledge_divergence(global: &GlobalOptions, name: ResolutionName) -> Result<()> {
    let client = connect(global)?;
    let status = client.get_divergence().await?;
    if !status.is_open {
        eprintln!("No divergence is open.");
        return Ok(());
    }
    // First, so that the operator has the list whatever becomes of the request.
    print_disputed_uploads(global, &status)?;
    let keep = match name {
        ResolutionName::Uploads => DivergenceResolution::Uploads,
        ResolutionName::Removals => DivergenceResolution::Removals,
    };
    let acknowledgement = DivergenceAcknowledgement { report_count: status.report_count, keep };
    client.acknowledge_divergence(acknowledgement).await?;
    eprintln!("The divergence is acknowledged.");
    Ok(())
}
