//! `hashfold cluster storage-policy`.

use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::output::Output;
use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use hashfold_client::api::StoragePolicyRecord;
use hashfold_model::{ClusterView, Layout, Member, StripeCode};
use std::io::Write;

#[derive(Clone, Copy, ValueEnum)]
enum LayoutName {
    Stripes,
    Replicas,
}

impl From<LayoutName> for Layout {
    fn from(name: LayoutName) -> Self {
        match name {
            LayoutName::Stripes => Self::Stripes,
            LayoutName::Replicas => Self::Replicas,
        }
    }
}

#[derive(Args)]
pub struct PolicyArguments {
    /// The layout of new large uploads and imports
    #[arg(long, value_name = "LAYOUT", ignore_case = true)]
    uploads: Option<LayoutName>,
    /// The layout of new large results
    #[arg(long, value_name = "LAYOUT", ignore_case = true)]
    results: Option<LayoutName>,
    /// The size from which a blob counts as large, at least 1MiB
    #[arg(long, value_name = "SIZE")]
    min_striped_size: Option<ByteSize>,
    /// Whether blobs that are stored already are converted too, in the background
    #[arg(long, value_name = "BOOL")]
    convert_existing: Option<bool>,
}

fn format_policy(policy: &StoragePolicyRecord) -> String {
    let [uploads, results] = [policy.uploads, policy.results].map(|layout| match layout {
        Layout::Stripes => "stripes",
        Layout::Replicas => "replicas",
    });
    let existing = if policy.converts_existing { "are converted" } else { "keep their layout" };
    let size = ByteSize(policy.min_striped_bytes);
    format!(
        "From {size}, uploads are stored as {uploads}, and results as {results}. Existing blobs {existing}."
    )
}

pub async fn update_storage_policy(
    global: &GlobalOptions,
    arguments: PolicyArguments,
) -> Result<()> {
    let client = connect(global)?;
    let current = client.get_storage_policy().await?;
    let mut policy = StoragePolicyRecord {
        version: current.version,
        uploads: arguments.uploads.map_or(current.uploads, Layout::from),
        results: arguments.results.map_or(current.results, Layout::from),
        converts_existing: arguments.convert_existing.unwrap_or(current.converts_existing),
        min_striped_bytes: arguments
            .min_striped_size
            .map_or(current.min_striped_bytes, |size| size.0),
    };
    if policy != current {
        policy = client.set_storage_policy(&policy).await?;
    }
    let mut output = Output::new(global.json);
    output.write_record(&policy, || format_policy(&policy))?;
    output.flush()?;
    let view = ClusterView::new(0, client.get_cluster_status().await?.members);
    if !view.can_hold_stripe(StripeCode::DEFAULT, Member::can_hold_replicas) {
        eprintln!(
            "Nothing is striped now, because a stripe needs 16 voters that are up, counting at most 4 \
             in a failure domain."
        );
    }
    Ok(())
}
