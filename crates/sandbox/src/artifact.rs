//! The layout of cached and exchanged code: the compiler's output, and then its origin.

use hashfold_model::{CodeOrigin, NodeIndex};

/// Stands for the node that stores the artifact.
const LOCAL_COMPILER: NodeIndex = NodeIndex::MAX;

fn encode_artifact(code: &[u8], CodeOrigin { compiler, checksum }: CodeOrigin) -> Vec<u8> {
    [code, &compiler.unwrap_or(LOCAL_COMPILER).to_le_bytes(), &checksum.to_le_bytes()].concat()
}

/// The artifact of code that this node compiled.
pub fn create_artifact(code: &[u8]) -> Vec<u8> {
    let checksum = hashfold_model::Hash::from(blake3::hash(code)).get_prefix() as u32;
    encode_artifact(code, CodeOrigin { compiler: None, checksum })
}

/// The artifact that node `source` holds, as another node stores it.
pub fn import_artifact(artifact: &[u8], source: NodeIndex) -> Option<Vec<u8>> {
    let (code, origin) = split_artifact(artifact)?;
    Some(encode_artifact(code, CodeOrigin { compiler: origin.compiler.or(Some(source)), ..origin }))
}

pub fn split_artifact(artifact: &[u8]) -> Option<(&[u8], CodeOrigin)> {
    let (rest, checksum) = artifact.split_last_chunk()?;
    let (code, compiler) = rest.split_last_chunk()?;
    let compiler = Some(NodeIndex::from_le_bytes(*compiler)).filter(|node| *node != LOCAL_COMPILER);
    Some((code, CodeOrigin { compiler, checksum: u32::from_le_bytes(*checksum) }))
}
