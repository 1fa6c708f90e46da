//! The client library: API types, graph files, uploads and verified downloads.

pub mod graph_file;
