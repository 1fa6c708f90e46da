//! What a node derives from its credentials: the keys for receipts and backups, and the owner of a data directory.

use anyhow::{Context, Result, ensure};
use hashfold_audit::Signer;
use hashfold_backup::BackupKey;
use hashfold_client::write_private_file;
use hashfold_model::{Hash, Kind, NodeIndex};
use hashfold_transport::tls::Credentials;
use serde::{Deserialize, Serialize};
use std::path::Path;

#[derive(Serialize, Deserialize)]
struct Identity {
    index: NodeIndex,
    /// The hash of the CA certificate's normalized PEM text, without white space.
    cluster: Hash,
}

fn strip_white_space(pem: &str) -> Vec<u8> {
    String::from_iter(pem.split_whitespace()).into_bytes()
}

/// Earlier releases derived the key from the file's own text, which `create-credentials` writes in the
/// normalized form. So only an edited file has signed with another key.
pub fn create_signer(credentials: &Credentials) -> Result<Signer> {
    let derive_signer =
        |source: &Credentials| Signer::from_secret(&strip_white_space(&source.ca_key_pem));
    let signer = derive_signer(&credentials.normalize_pem()?);
    let earlier_key = derive_signer(credentials).public_key();
    if earlier_key != signer.public_key() {
        tracing::warn!(
            %earlier_key,
            "ca-key.pem has text beside the key; receipts that an earlier release signed with this \
             file verify with earlier_key"
        );
    }
    Ok(signer)
}

pub fn create_backup_key(credentials: &Credentials) -> Result<BackupKey> {
    Ok(BackupKey::from_secret(&strip_white_space(&credentials.normalize_pem()?.ca_key_pem)))
}

/// Refuses a directory that another node wrote. An empty directory becomes this node's.
pub fn claim_data_directory(
    path: &Path,
    index: NodeIndex,
    credentials: &Credentials,
) -> Result<()> {
    let hash_certificate = |source: &Credentials| {
        Kind::Blob.hash_bytes(&strip_white_space(&source.ca_certificate_pem))
    };
    let expected = Identity { index, cluster: hash_certificate(&credentials.normalize_pem()?) };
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
    // Earlier releases hashed the file's own text.
    let is_same_cluster =
        [expected.cluster, hash_certificate(credentials)].contains(&found.cluster);
    ensure!(is_same_cluster, "data directory {path} belongs to another cluster");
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

    /// The same credentials with a comment, CRLF, a BOM, one long line, and trailing text.
    fn list_edited_copies(credentials: &Credentials) -> [Credentials; 5] {
        let edits: [fn(&str) -> String; 5] = [
            |pem| format!("# Managed file. Do not edit.\n{pem}"),
            |pem| pem.replace('\n', "\r\n"),
            |pem| format!("\u{feff}{pem}"),
            |pem| {
                let lines = Vec::from_iter(pem.lines());
                let [first, body @ .., last] = &lines[..] else { panic!("{pem:?} is not PEM") };
                format!("{first}\n{}\n{last}", body.concat())
            },
            |pem| format!("{pem}Rotated by nobody.\n"),
        ];
        edits.map(|edit| Credentials {
            ca_certificate_pem: edit(&credentials.ca_certificate_pem),
            ca_key_pem: edit(&credentials.ca_key_pem),
        })
    }

    #[test]
    fn receipt_key_is_that_of_earlier_releases_for_any_text_of_the_key() {
        let credentials = Credentials::generate().unwrap();
        let released_secret = String::from_iter(credentials.ca_key_pem.split_whitespace());
        let expected_key = Signer::from_secret(released_secret.as_bytes()).public_key();
        for copy in list_edited_copies(&credentials).iter().chain([&credentials]) {
            assert_eq!(create_signer(copy).unwrap().public_key(), expected_key);
        }
    }

    #[test]
    fn directory_serves_only_its_first_node() {
        let directory = tempfile::tempdir().unwrap();
        let [own, other] = [(); 2].map(|()| Credentials::generate().unwrap());
        let claim = |index, source: &_| claim_data_directory(directory.path(), index, source);
        list_edited_copies(&own).iter().for_each(|copy| claim(3, copy).unwrap());
        assert!(claim(4, &own).unwrap_err().to_string().ends_with("belongs to node 3, not 4"));
        assert!(claim(3, &other).unwrap_err().to_string().ends_with("belongs to another cluster"));
    }
}
