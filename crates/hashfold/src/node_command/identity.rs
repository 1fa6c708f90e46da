//! Binds a data directory to one node of one cluster.

use anyhow::{Context, Result, ensure};
use hashfold_client::write_private_file;
use hashfold_model::{Hash, Kind, NodeIndex};
use serde::{Deserialize, Serialize};
use std::path::Path;

#[derive(Serialize, Deserialize)]
struct Identity {
    index: NodeIndex,
    /// The hash of the CA certificate's PEM text, without white space.
    cluster: Hash,
}

/// Refuses a directory that another node wrote. An empty directory becomes this node's.
pub fn claim_data_directory(path: &Path, index: NodeIndex, ca_certificate_pem: &str) -> Result<()> {
    let certificate: String = ca_certificate_pem.split_whitespace().collect();
    let expected = Identity { index, cluster: Kind::Blob.hash_bytes(certificate.as_bytes()) };
    let file = path.join("identity.json");
    // A damaged file is replaced, because it must not keep a node with intact data down.
    let found = std::fs::read(&file).ok().and_then(|bytes| {
        let (identity, checksum): (Identity, Hash) = serde_json::from_slice(&bytes).ok()?;
        (identity.compute_checksum() == checksum).then_some(identity)
    });
    let Some(found) = found else {
        let contents = serde_json::to_vec(&(&expected, expected.compute_checksum()))?;
        let result = write_private_file(&file, &contents);
        // The name of a damaged inode cannot be reused until `fsck` has run.
        if let Err(error) = std::fs::symlink_metadata(&file)
            && hashfold_store::is_metadata_error(&error)
        {
            tracing::warn!(?file, %error, "cannot check the data directory's identity; run fsck");
            return Ok(());
        }
        return result.context("cannot write to the data directory");
    };
    let path = path.display();
    ensure!(found.cluster == expected.cluster, "data directory {path} belongs to another cluster");
    ensure!(
        found.index == index,
        "data directory {path} belongs to node {}, not {index}",
        found.index
    );
    Ok(())
}

impl Identity {
    fn compute_checksum(&self) -> Hash {
        Kind::Blob.hash_bytes(&hashfold_model::wire::encode(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_serves_only_its_first_node() {
        let directory = tempfile::tempdir().unwrap();
        let claim = |index, pem| claim_data_directory(directory.path(), index, pem);
        claim(3, "a\nb").unwrap();
        claim(3, "a\r\nb").unwrap();
        assert!(claim(4, "ab").unwrap_err().to_string().ends_with("belongs to node 3, not 4"));
        assert!(claim(3, "c").unwrap_err().to_string().ends_with("belongs to another cluster"));
    }
}
