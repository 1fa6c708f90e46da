//! Reads what a node process has used, from `/proc` and from its `/metrics` route.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hashfold_client::{ClientOptions, create_tls_configuration};
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use nix::unistd::{Pid, SysconfVar, sysconf};
use serde::{Deserialize, Serialize};
use std::fs;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Includes the node's compiler processes.
    pub cpu_seconds: f64,
    /// Of the largest node, since it started.
    pub peak_memory_bytes: u64,
    /// Includes repetitions and sampled checks.
    pub execution_count: u64,
    pub executing_seconds: f64,
}

impl Usage {
    pub fn measure_node(pid: Pid, endpoint: &str, options: &ClientOptions) -> Result<Self> {
        let metrics = Metrics::fetch(endpoint, options)?;
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        // Fields 14 to 17 are user and system time, of the process and of its children. Field 2,
        // the name, may contain spaces.
        let fields = stat.rsplit_once(") ").context("the process status has no name")?.1.split(' ');
        let tick_count = fields.skip(11).take(4).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
        let ticks_per_second = sysconf(SysconfVar::CLK_TCK)?.context("CLK_TCK is undefined")?;
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let peak_kib =
            status.split_once("VmHWM:").and_then(|(_, rest)| rest.split_whitespace().next());
        Ok(Self {
            cpu_seconds: tick_count / ticks_per_second as f64,
            peak_memory_bytes: peak_kib.context("the process has no VmHWM")?.parse::<u64>()? << 10,
            execution_count: metrics.get_value("executions_total")? as u64,
            executing_seconds: metrics.get_value("executing_seconds_total")?,
        })
    }

    pub fn subtract_usage(self, earlier: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            peak_memory_bytes: self.peak_memory_bytes,
            execution_count: self.execution_count - earlier.execution_count,
            executing_seconds: self.executing_seconds - earlier.executing_seconds,
        }
    }

    pub fn add_usage(self, other: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            peak_memory_bytes: self.peak_memory_bytes.max(other.peak_memory_bytes),
            execution_count: self.execution_count + other.execution_count,
            executing_seconds: self.executing_seconds + other.executing_seconds,
        }
    }
}

/// One node's metrics, in the Prometheus text format.
pub struct Metrics(String);

impl Metrics {
    pub fn fetch(endpoint: &str, options: &ClientOptions) -> Result<Self> {
        let tls = create_tls_configuration(options)?;
        let builder = hyper_rustls::HttpsConnectorBuilder::new().with_tls_config(tls);
        let connector = builder.https_or_http().enable_http1().build();
        let request = hyper::Request::get(format!("{endpoint}/metrics"))
            .header(hyper::header::AUTHORIZATION, format!("Bearer {}", options.token))
            .body(Empty::<Bytes>::new())?;
        let fetch_text = async {
            let response =
                Client::builder(TokioExecutor::new()).build(connector).request(request).await?;
            ensure!(response.status().is_success(), "the status is {}", response.status());
            Ok(String::from_utf8(response.into_body().collect().await?.to_bytes().into())?)
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let text =
            runtime.block_on(async { tokio::time::timeout(REQUEST_TIMEOUT, fetch_text).await? });
        text.map(Self).with_context(|| format!("cannot read {endpoint}/metrics"))
    }

    /// `name` lacks the prefix `hashfold_`.
    pub fn get_value(&self, name: &str) -> Result<f64> {
        let prefix = format!("hashfold_{name} ");
        let value = self.0.lines().find_map(|line| line.strip_prefix(&prefix));
        Ok(value.with_context(|| format!("the metric hashfold_{name} is missing"))?.parse()?)
    }
}
