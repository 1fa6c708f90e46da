//! Finds the cluster that the options name.

use crate::arguments::{GlobalOptions, read_variable};
use anyhow::{Context, bail};
use hashfold_client::{Client, ClientOptions, ClusterDirectory};
use std::time::Duration;

/// Makes no request.
pub fn connect(global: &GlobalOptions) -> anyhow::Result<Client> {
    let token = read_variable("HASHFOLD_TOKEN");
    let mut options = match &global.cluster {
        Some(path) => {
            let directory = ClusterDirectory::open(path)?;
            if global.endpoint.is_empty() {
                directory.validate_endpoints().with_context(|| path.display().to_string())?;
            }
            directory.get_client_options()?
        }
        None if global.endpoint.is_empty() => {
            bail!("no cluster is given: pass --cluster DIR, or --endpoint URL with HASHFOLD_TOKEN")
        }
        None if token.is_none() => bail!("--endpoint needs a token in HASHFOLD_TOKEN"),
        None => ClientOptions::new(Vec::new(), String::new()),
    };
    options.token = token.unwrap_or(options.token);
    if !global.endpoint.is_empty() {
        options.endpoints.clone_from(&global.endpoint);
    }
    if let Some(path) = &global.ca_certificate {
        let pem = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the CA certificate {}", path.display()))?;
        options.ca_certificate_pem = Some(pem);
    }
    if let Some(seconds) = global.retry_timeout {
        options.retry_timeout = Duration::from_secs(seconds.into());
    }
    Ok(Client::new(options)?)
}
