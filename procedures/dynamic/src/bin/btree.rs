//! A B+-tree of Hashfold trees, in which a lookup transfers only the nodes on its path.
//!
//! A node has the entry `keys`: the value size (0 in an inner node) and the keys, as little-endian
//! `u64`. An inner node has the children `0`, `1`, ..., and its keys are their smallest. A leaf has
//! the blob `values`. Record `i` has the key `2 * i`, and its value is that key in decimal, padded
//! with zeros on the left.

use dynamic::{Result, apply_self, get_input, parse_number, run_command};
use hashfold_guest::{Handle, create_blob, create_collection, create_tree, find_input, set_result};
use std::{ops::Range, process::ExitCode};

const USAGE: &str = "usage: build START END FANOUT VALUE_BYTES | lookup KEY | await-lookup KEY; \
                     a lookup takes the reference /in/node";

fn main() -> ExitCode {
    run_command(|arguments| {
        set_result(match *arguments {
            ["build", start, end, fanout, value_bytes] => {
                let records = parse_number(start)?..parse_number(end)?;
                build_node(records, parse_number(fanout)?, parse_number(value_bytes)?)?
            }
            ["lookup", key] => look_up_by_tail_call(parse_number(key)?)?,
            ["await-lookup", key] => look_up_by_await(parse_number(key)?)?,
            _ => return Err(USAGE.into()),
        });
        Ok(())
    })
}

fn encode_keys(value_bytes: u64, records: impl Iterator<Item = u64>) -> Handle {
    let words = std::iter::once(value_bytes).chain(records.map(|record| 2 * record));
    create_blob(words.flat_map(u64::to_le_bytes).collect::<Vec<_>>())
}

/// Returns a leaf, or a collection that builds the children in parallel.
fn build_node(records: Range<u64>, fanout: u64, value_bytes: u64) -> Result<Handle> {
    if fanout < 2 || value_bytes < 20 {
        return Err("expected FANOUT of at least 2 and VALUE_BYTES of at least 20".into());
    }
    let record_count = records.end.saturating_sub(records.start);
    if record_count <= fanout {
        let mut values = Vec::new();
        for record in records.clone() {
            let digits = (2 * record).to_string();
            values.resize(values.len() + value_bytes as usize - digits.len(), b'0');
            values.extend(digits.bytes());
        }
        let keys = encode_keys(value_bytes, records);
        return Ok(create_tree(&[("keys", keys), ("values", create_blob(values))]));
    }
    let child_record_count = fanout.pow((record_count - 1).ilog(fanout));
    let starts = (0..record_count.div_ceil(child_record_count))
        .map(|index| records.start + index * child_record_count);
    let mut entries = vec![("keys".to_string(), encode_keys(0, starts.clone()))];
    for (index, start) in starts.enumerate() {
        let end = records.end.min(start + child_record_count);
        let child = apply_self(&[&"build", &start, &end, &fanout, &value_bytes]).create_thunk();
        entries.push((index.to_string(), child));
    }
    Ok(create_collection(&entries))
}

enum Search {
    Descend(Handle),
    Finish(Handle),
}

/// `keys` is readable. `node` is not, and the returned selections are not evaluated yet.
fn search_node(node: Handle, keys: Handle, key: u64) -> Result<Search> {
    let words: Vec<_> =
        keys.read_to_vec().as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
    let (&value_bytes, keys) = words.split_first().ok_or("the node's keys are empty")?;
    Ok(match (value_bytes, keys.binary_search(&key).map_err(|index| index.checked_sub(1))) {
        (0, Ok(index) | Err(Some(index))) => Search::Descend(node.select_path(&index.to_string())),
        (_, Ok(index)) => Search::Finish(
            node.select_path("values").select_range(index as u64 * value_bytes, value_bytes),
        ),
        (_, Err(_)) => Search::Finish(create_blob("not found")),
    })
}

/// One step for each level. Each step can run at the node that holds its keys.
fn look_up_by_tail_call(key: u64) -> Result<Handle> {
    let mut node = get_input("node")?;
    if let Some(keys) = find_input("keys") {
        match search_node(node, keys, key)? {
            Search::Descend(child) => node = child,
            Search::Finish(value) => return Ok(value),
        }
    }
    let lookup = apply_self(&[&"lookup", &key]).with_reference("node", node);
    Ok(lookup.with_input("keys", node.select_path("keys")).create_thunk())
}

/// The same lookup in straight-line code.
fn look_up_by_await(key: u64) -> Result<Handle> {
    let mut node = get_input("node")?;
    loop {
        match search_node(node, node.select_path("keys").await_value()?, key)? {
            Search::Descend(child) => node = child,
            Search::Finish(value) => return Ok(value),
        }
    }
}
