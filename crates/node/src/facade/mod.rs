//! The operations of a [`Node`](crate::Node) that combine several of its components.

mod health;
mod homes;
mod modules;
mod prefixes;
