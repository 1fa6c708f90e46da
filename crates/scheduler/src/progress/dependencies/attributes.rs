//! The independent properties of a step. Each takes one byte.

/// What is known about the bytes of a step's value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Availability {
    /// The consumers that were assigned with the step keep the value live.
    #[default]
    Assumed,
    /// The node that kept the value live is unreachable, or a worker could not fetch it.
    Doubtful,
    /// The step must execute again before its value is read.
    Lost,
}

/// What the run must do with a step's outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Role {
    /// Only its consumers need it.
    #[default]
    Intermediate,
    Output,
    /// Another partition owns the step. It is never assigned, recorded, charged or checked here.
    Import,
}

/// Where a step's outcome comes from, once it has one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// The memo table, or another run.
    #[default]
    Memoized,
    /// An execution of this run.
    Executed,
    /// It was returned to the tenant before.
    Published,
}

/// What earlier runs did with the step, or with one that demands it. Each includes the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Precedent {
    #[default]
    None,
    /// It had an outcome, so it needs no limits.
    Finished,
    /// A paid step demands it, so its recomputation is free.
    Implied,
    Paid,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Durability {
    #[default]
    Cached,
    /// Three nodes have synced the value.
    Durable,
}

/// What the run has yet to write under the step's computation hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RecordState {
    #[default]
    WithoutOrigin,
    /// The outcome came from one replica, whose record may never have been acknowledged.
    Unconfirmed,
    UnconfirmedWithoutOrigin,
    Complete,
}

impl RecordState {
    pub fn has_origin(self) -> bool {
        matches!(self, Self::Unconfirmed | Self::Complete)
    }

    pub fn is_unconfirmed(self) -> bool {
        matches!(self, Self::Unconfirmed | Self::UnconfirmedWithoutOrigin)
    }

    pub fn add_origin(&mut self) {
        *self = if self.is_unconfirmed() { Self::Unconfirmed } else { Self::Complete };
    }

    pub fn mark_unconfirmed(&mut self) {
        *self = if self.has_origin() { Self::Unconfirmed } else { Self::UnconfirmedWithoutOrigin };
    }
}
