//! The handle that every part of a node shares its state through.

use crate::services::Services;
use hashfold_model::NodeIndex;
use hashfold_transport::Rpc;
use std::{ops::Deref, sync::Arc};

/// A cloneable handle to `P`: a component's state, and the components that it may call.
///
/// A component can only be given components that already exist, so dependencies have no cycle.
pub struct Component<P>(Arc<P>);

impl<P> From<P> for Component<P> {
    fn from(parts: P) -> Self {
        Self(Arc::new(parts))
    }
}

impl<P> Clone for Component<P> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<P> Deref for Component<P> {
    type Target = P;

    fn deref(&self) -> &P {
        &self.0
    }
}

impl<P: Deref<Target = Services> + Send + Sync + 'static> Component<P> {
    /// Serves requests of type `R` for as long as the component exists.
    pub(crate) fn register<R: Rpc, F: Future<Output = R::Reply> + Send + 'static>(
        &self,
        handler: fn(Self, NodeIndex, R) -> F,
    ) {
        let handle = move |parts, from, request| handler(Self(parts), from, request);
        self.transport().register_weakly(&self.0, handle);
    }
}

/// Makes the field `services` of `$parts` available without naming it.
macro_rules! deref_to_services {
    ($parts:ty) => {
        impl std::ops::Deref for $parts {
            type Target = $crate::services::Services;

            fn deref(&self) -> &$crate::services::Services {
                &self.services
            }
        }
    };
}
pub(crate) use deref_to_services;
