//! `hashfold node`: runs one node in the foreground until SIGTERM or SIGINT.

mod backups;
mod configuration;
#[cfg(feature = "fault-injection")]
mod fault_injection;
mod identity;
mod listener;
mod memory;
#[cfg(target_os = "linux")]
mod resident_heap;

pub use configuration::{MAX_SLOT_COUNT, NodeArguments, get_core_count};
pub use listener::bind_listener;
pub use memory::get_memory_bytes;

use crate::ExitStatus;
use crate::arguments::read_variable;
use crate::founding_permit::PermitFile;
use anyhow::{Context, Result};
use configuration::{Compiler, Configuration, LogFormat, format_address};
use hashfold_client::CredentialsDirectory;
use hashfold_control::{Bootstrap, ControlOptions, NodeDescriptor, hash_token};
use hashfold_model::{Engine, MIN_PRODUCTION_NODE_COUNT};
use hashfold_node::{Node, NodeOptions, PlacementPolicy, WallClock};
use hashfold_sandbox::{
    Backend, CompilerProcess, NanCanonicalization, Sandbox, SandboxOptions, SpillOptions,
};
use hashfold_store::RealDisk;
use hashfold_transport::Tasks;
use hashfold_transport::tls::{Credentials, PROTOCOL_VERSION, TlsOptions, start_transport};
use std::io::IsTerminal;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::{filter::Targets, layer::SubscriberExt, util::SubscriberInitExt};

pub const DEVELOPMENT_NOTICE: &str = "a cluster of fewer than 5 nodes is for development: \
    it does not stay available and durable through two failures";
const MIN_SPILL_THRESHOLD_BYTES: u64 = 16 << 20;
const FIRST_TENANT_NAME: &str = "default";
/// How long requests in progress may continue after a signal. Clients retry the rest elsewhere.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

pub fn run_node(arguments: NodeArguments) -> Result<ExitStatus> {
    let configuration = arguments.resolve()?;
    start_logging(configuration.log_format)?;
    raise_file_limit();
    let is_small = configuration.memory.cache_bytes < 256 << 20;
    #[cfg(target_os = "linux")]
    if !is_small && let Err(error) = resident_heap::reserve_heap(configuration.memory.cache_bytes) {
        tracing::warn!(%error, "cannot reserve the resident heap");
    }
    crate::allocator::allow_arenas();
    crate::allocator::allow_small_purges();
    if is_small {
        #[cfg(target_os = "linux")]
        disable_huge_pages();
    } else {
        delay_memory_purging();
    }
    memory::start_purging(configuration.memory.purging_bytes)?;
    // Executions have their own threads. These move, hash and encrypt their data.
    // With only one, a busy coordinator would keep the API from answering. With one for each slot,
    // they limit a wide step's transfers although cores are idle.
    let worker_count = (2 * configuration.slot_count).min(get_core_count()).max(2);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count as usize)
        .thread_name("runtime")
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve(&configuration));
    runtime.shutdown_background();
    result.map(|()| ExitStatus::Success)
}

pub fn create_private_directory(path: &Path) -> Result<()> {
    let result = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.with_context(|| format!("cannot create the directory {}", path.display()))
}

fn start_logging(format: LogFormat) -> Result<()> {
    let directives = read_variable("HASHFOLD_LOG").unwrap_or_else(|| "warn,hashfold=info".into());
    let filter: Targets = (directives.parse()).with_context(|| {
        format!("HASHFOLD_LOG is {directives:?}, expected LEVEL[,TARGET=LEVEL...]")
    })?;
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // Reporting a failed write to standard error would panic when the log's disk is full.
        .log_internal_errors(false);
    let registry = tracing_subscriber::registry().with(filter);
    match format {
        LogFormat::Text => registry.with(layer).try_init()?,
        LogFormat::Json => registry.with(layer.json().flatten_event(true)).try_init()?,
    }
    Ok(())
}

/// A node holds up to six sockets for each peer.
pub fn raise_file_limit() {
    if let Err(error) = hashfold_client::raise_file_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Memory that is returned to the kernel is zeroed again on its next use, which costs a large job
/// about a twentieth of its time (journal/performance.md).
fn delay_memory_purging() {
    const PURGE_DELAY_MS: std::ffi::c_long = 10_000;
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        crate::allocator::replace_purge_delay(PURGE_DELAY_MS);
    }
}

/// Other nodes wait for this one's messages, which must not wait for its executions.
fn lower_thread_priority() {
    const NICE_VALUE: i32 = 5;
    // Elsewhere, threads have no priority of their own.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(NICE_VALUE)
    {
        tracing::debug!(%error, "cannot lower the priority of an execution thread");
    }
}

/// Transparent huge pages double the memory of an idle node, which a small node cannot afford.
#[cfg(target_os = "linux")]
fn disable_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}

fn create_compiler_command() -> std::io::Result<Command> {
    // On Linux this stays the running build, even after an upgrade has replaced its file.
    let is_linux = cfg!(target_os = "linux");
    let program = if is_linux { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    command.arg0("hashfold").arg("compile-module");
    Ok(command)
}

/// The size of the file system that holds `path`, or will hold it, unless it reports none.
pub fn find_file_system_bytes(path: &Path) -> Option<u64> {
    let status = path.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
    Some(status.f_blocks.saturating_mul(status.f_frsize)).filter(|size| *size > 0)
}

/// Whether `path` is on a tmpfs, where a file saves no memory.
fn is_in_memory(path: &Path) -> bool {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    rustix::fs::statfs(path).is_ok_and(|status| i128::from(status.f_type) == TMPFS_MAGIC)
}

fn create_engine(configuration: &Configuration, instance_count: u32) -> Result<Arc<dyn Engine>> {
    let (backend, nan_canonicalization) = match configuration.compiler {
        Compiler::Cranelift => (Backend::Cranelift, NanCanonicalization::Deferred),
        Compiler::CraneliftBaseline => (Backend::CraneliftBaseline, NanCanonicalization::Deferred),
        Compiler::Winch => (Backend::Winch, NanCanonicalization::Deferred),
        Compiler::Reference => (Backend::Cranelift, NanCanonicalization::BuiltIn),
    };
    let defaults = SandboxOptions::default();
    let file_system_bytes =
        find_file_system_bytes(&configuration.data_directory).unwrap_or(u64::MAX);
    let reserve_bytes = hashfold_store::compute_reserve_bytes(file_system_bytes);
    let sandbox = Sandbox::new(SandboxOptions {
        instance_count,
        backend,
        nan_canonicalization,
        cache_directory: Some(configuration.data_directory.join("compiled")),
        compiler_thread_count: configuration.slot_count.max(4).min(get_core_count()) as usize,
        resident_memory_bytes: configuration.memory.cache_bytes / 4,
        disk_cache_bytes: defaults.disk_cache_bytes.min(file_system_bytes / 16),
        disk_reserve_bytes: reserve_bytes,
        module_cache_bytes: configuration.memory.code_cache_bytes,
        spill: (!is_in_memory(&configuration.data_directory)).then(|| SpillOptions {
            // The store would soon write a larger result to the disk anyway.
            threshold_bytes: (configuration.memory.cache_bytes / 2)
                .min(configuration.memory.step_bytes / 4)
                .max(MIN_SPILL_THRESHOLD_BYTES),
            // The rest is for allocations that do not spill first, such as directory entries.
            max_memory_bytes: configuration.memory.step_bytes / 16 * 15,
        }),
        ..defaults
    })?;
    hashfold_sandbox::run_self_test(&sandbox)
        .context("this machine computes wrong results in the sandbox's self-test")?;
    // SAFETY: the command is this program's, and calls `serve_compilation`.
    let compiler =
        unsafe { CompilerProcess::new(create_compiler_command, configuration.compilation_limits) };
    let engine: Arc<dyn Engine> = Arc::new(sandbox.with_compiler_process(compiler));
    #[cfg(feature = "fault-injection")]
    let engine = fault_injection::wrap_engine(engine)?;
    Ok(engine)
}

fn create_node_options(
    configuration: &Configuration,
    descriptor: NodeDescriptor,
    credentials: &CredentialsDirectory,
) -> Result<NodeOptions> {
    let token_hash =
        credentials.read_file(CredentialsDirectory::ADMIN_TOKEN).map(|token| hash_token(&token));
    let operator_token_hash = token_hash.as_ref().ok().copied();
    // Only the seed with the lowest index can found the cluster, so only it must have the token.
    let lowest_seed = configuration.seeds.iter().map(|(index, _)| *index).min();
    let mut bootstrap = None;
    if lowest_seed == Some(configuration.index) {
        let admin_token_hash = token_hash?;
        bootstrap = Some(Bootstrap { tenant_name: FIRST_TENANT_NAME.into(), admin_token_hash });
    }
    let (seeds, permit) = (configuration.seeds.clone(), Arc::new(PermitFile::new(credentials)));
    let control = ControlOptions::new(descriptor, seeds, bootstrap, rand::random(), permit);
    let defaults = NodeOptions::new(ControlOptions { operator_token_hash, ..control });
    let disk_cache_bytes = configuration.disk_cache_bytes.unwrap_or_else(|| {
        find_file_system_bytes(&configuration.data_directory)
            .map_or(defaults.disk_cache_bytes, |size| size / 4)
    });
    tracing::info!(
        memory_cache_bytes = configuration.memory.cache_bytes,
        step_memory_bytes = configuration.memory.step_bytes,
        disk_cache_bytes,
        "cache sizes"
    );
    let mut options = NodeOptions {
        memory_cache_bytes: configuration.memory.cache_bytes,
        disk_cache_bytes,
        prefetch_budget_bytes: (configuration.prefetch_budget_bytes)
            .unwrap_or(defaults.prefetch_budget_bytes),
        step_memory_bytes: configuration.memory.step_bytes,
        core_count: get_core_count(),
        graph_memory_bytes: configuration.memory.graph_bytes,
        memory_pressure_bytes: configuration.memory.pressure_bytes,
        measure_memory_bytes: memory::measure_anonymous_bytes,
        release_freed_memory: crate::allocator::release_freed_memory,
        #[cfg(target_os = "linux")]
        prepare_heap: resident_heap::prepare_heap,
        initialize_execution_thread: lower_thread_priority,
        processor: Arc::new(crate::processor::RealProcessor),
        execution_timeout: configuration.execution_timeout.unwrap_or(defaults.execution_timeout),
        check_rate: configuration.check_rate.unwrap_or(defaults.check_rate),
        clock: WallClock::from_unix_ms(UNIX_EPOCH.elapsed()?.as_millis() as u64),
        execution_stack_bytes: hashfold_sandbox::EXECUTION_STACK_BYTES,
        ..defaults
    };
    if let Some(step_count) = configuration.min_partitioned_step_count {
        options.control.tuning.scale.min_partitioned_step_count = step_count;
    }
    if configuration.places_randomly {
        options.placement = PlacementPolicy::Random;
    }
    options.replication.pulls_from_holders = configuration.pulls_from_holders;
    Ok(options)
}

async fn serve(configuration: &Configuration) -> Result<()> {
    let Configuration { index, host, listen_address, data_directory, .. } = configuration;
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // With a handler, a write beyond `RLIMIT_FSIZE` fails instead of killing the node.
    let _file_size_signal = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
    let directory = CredentialsDirectory(configuration.credentials.clone());
    let credentials = Credentials {
        ca_certificate_pem: directory.read_file(CredentialsDirectory::CA_CERTIFICATE)?,
        ca_key_pem: directory.read_file(CredentialsDirectory::CA_KEY)?,
    };
    let signer = identity::create_signer(&credentials)?;
    let backup_key = identity::create_backup_key(&credentials)?;
    create_private_directory(data_directory)?;
    let disk = RealDisk::open(data_directory.join("store"))?;
    identity::claim_data_directory(data_directory, *index, &credentials)?;
    let credentials = credentials.normalize_pem()?;
    let peer_listener = bind_listener((*listen_address, configuration.peer_port).into())?;
    let api_listener = bind_listener((*listen_address, configuration.api_port).into())?;

    let mut api_hosts = vec![host.clone(), "localhost".into(), "127.0.0.1".into()];
    api_hosts.extend_from_slice(&configuration.api_hosts);
    let uses_tls = !listen_address.is_loopback();
    let api_tls = uses_tls.then(|| credentials.create_api_config(api_hosts)).transpose()?;
    let scheme = if uses_tls { "https" } else { "http" };
    let address = format_address(host, configuration.peer_port);
    let endpoint = format!("{scheme}://{}", format_address(host, configuration.api_port));
    tracing::info!(index, address, endpoint, version = env!("CARGO_PKG_VERSION"), "starting");

    let descriptor = NodeDescriptor {
        address: address.clone(),
        endpoint,
        slot_count: configuration.slot_count,
        failure_domain: configuration.failure_domain.clone(),
    };
    let options = create_node_options(configuration, descriptor, &directory)?;
    let engine = create_engine(configuration, options.count_execution_threads())?;
    let tasks = Tasks::new();
    let tls =
        TlsOptions { index: *index, address, credentials, protocol_version: PROTOCOL_VERSION };
    let transport = start_transport(tls, peer_listener, &tasks)?;
    let mut termination = std::pin::pin!(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    });
    let (disk, node_tasks) = (Arc::new(disk), tasks.clone());
    let start = backups::start_node(
        configuration,
        backup_key,
        options,
        disk,
        transport,
        node_tasks,
        engine,
    );
    // A restore can take hours.
    let (node, backup) = tokio::select! {
        result = start => result?,
        () = &mut termination => return Ok(()),
    };
    let control = node.control().clone();
    #[cfg(target_os = "linux")]
    resident_heap::start_populating(node.store().clone())?;
    tasks.spawn(log_readiness(node.clone()));

    let bucket_endpoints = configuration.bucket_endpoints.clone();
    let options = hashfold_gateway::GatewayOptions {
        bucket_endpoints,
        backup: Some(backup),
        buffer_budget_bytes: configuration.memory.buffer_bytes,
        ..Default::default()
    };
    let router = hashfold_gateway::create_router(node.clone(), signer, options);
    let (stop_sender, stop_receiver) = tokio::sync::oneshot::channel::<()>();
    let shutdown = async move { drop(stop_receiver.await) };
    let mut server = tokio::spawn(listener::serve_api(api_listener, api_tls, router, shutdown));
    tokio::select! {
        result = &mut server => return result?.context("the HTTP server failed"),
        error = backups::wait_for_unfinished_restore(&control) => return Err(error),
        error = control.wait_for_fatal_error() => return Err(error.into()),
        () = termination => {}
    }
    tracing::info!("stopping");
    drop(stop_sender);
    // Everything that was acknowledged is already synced.
    let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, server).await;
    if let Ok(Err(error)) =
        tokio::time::timeout(SHUTDOWN_TIMEOUT, node.jobs.record_clean_stop()).await
    {
        tracing::warn!(%error, "this stop will count as a failure of the node's jobs");
    }
    tasks.shut_down();
    Ok(())
}

async fn log_readiness(node: Node) {
    node.control().wait_until_ready().await;
    let node_count = node.control().subscribe_view().borrow().members().len();
    tracing::info!(node_count, "serving");
    if node_count < MIN_PRODUCTION_NODE_COUNT {
        tracing::warn!(node_count, "{DEVELOPMENT_NOTICE}");
    }
}
