//! Prints the log of a run, with virtual timestamps.

use std::cell::OnceCell;
use tracing_subscriber::{Layer, fmt::format::Writer, registry::LookupSpan};

fn format_virtual_time(writer: &mut Writer) -> std::fmt::Result {
    thread_local!(static ORIGIN: OnceCell<tokio::time::Instant> = const { OnceCell::new() });
    let origin = ORIGIN.with(|origin| *origin.get_or_init(tokio::time::Instant::now));
    write!(writer, "{:8.3}", origin.elapsed().as_secs_f64())
}

pub fn create_log_layer<S: tracing::Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    let timer: fn(&mut Writer) -> std::fmt::Result = format_virtual_time;
    tracing_subscriber::fmt::layer().with_ansi(false).with_timer(timer)
}
