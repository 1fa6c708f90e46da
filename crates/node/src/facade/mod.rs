//! The operations of a [`Node`](crate::Node) that combine several of its components.

mod health;
mod modules;
mod prefixes;
