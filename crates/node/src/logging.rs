//! Keeps the cause of an error that its caller does without.

use std::fmt::Display;

pub(crate) trait LogError<T> {
    /// Like `Result::ok`. `action` is what failed, such as "index the roots".
    fn log_error(self, action: &str) -> Option<T>;
}

impl<T, E: Display> LogError<T> for Result<T, E> {
    fn log_error(self, action: &str) -> Option<T> {
        self.inspect_err(|error| tracing::debug!(%error, "cannot {action}")).ok()
    }
}
