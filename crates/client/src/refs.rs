//! Sets, reads and deletes refs, and resolves those of a graph file.

use crate::api::{
    ErrorCode, RefRecord, RefRequest, RefSelector, VersionSelector, validate_ref_name,
};
use crate::connection::Request;
use crate::graph_file::RefLines;
use crate::{Client, ClientError, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::Hash;
use hyper::Method;

const CONCURRENT_REQUEST_COUNT: usize = 16;

/// `selector` must be valid.
fn format_path(selector: &str) -> String {
    format!(
        "/v1/refs/{}",
        selector
            .bytes()
            .map(|byte| match byte {
                b'.' | b'_' | b'-' | b'@' | b':' => char::from(byte).into(),
                _ if byte.is_ascii_alphanumeric() => char::from(byte).into(),
                _ => format!("%{byte:02X}"),
            })
            .collect::<String>()
    )
}

impl Client {
    /// Adds the next version of `name`, unless the newest one differs from `if_version`.
    pub async fn set_ref(
        &self,
        name: &str,
        hash: Hash,
        if_version: Option<u64>,
    ) -> Result<RefRecord> {
        validate_ref_name(name).map_err(ClientError::InvalidInput)?;
        let request_id = Some(format!("{:032x}", rand::random::<u128>()));
        let request = RefRequest { hash, if_version, request_id };
        self.send_json(Method::POST, &format_path(name), &request).await
    }

    /// `selector` has the syntax of [`RefSelector`].
    pub async fn get_ref(&self, selector: &str) -> Result<RefRecord> {
        RefSelector::parse(selector).map_err(ClientError::InvalidInput)?;
        self.get_json(&format_path(selector)).await
    }

    /// Newest first.
    pub async fn list_ref_versions(&self, name: &str) -> Result<Vec<RefRecord>> {
        validate_ref_name(name).map_err(ClientError::InvalidInput)?;
        self.get_json(&format!("{}/versions", format_path(name))).await
    }

    /// The newest version of each ref.
    pub async fn list_refs(&self) -> Result<Vec<RefRecord>> {
        self.get_json("/v1/refs").await
    }

    /// Deletes the selected version, or all of a plain name, and returns them. Every attempt names
    /// the same numbers, so a delayed one cannot delete a later version.
    pub async fn delete_ref(&self, selector: &str) -> Result<Vec<RefRecord>> {
        let RefSelector { name, version } =
            RefSelector::parse(selector).map_err(ClientError::InvalidInput)?;
        let records = match version {
            VersionSelector::Newest if name == selector => self.list_ref_versions(&name).await?,
            _ => vec![self.get_ref(selector).await?],
        };
        if let (Some(newest), Some(oldest)) = (records.first(), records.last()) {
            let (path, first, last) = (format_path(&name), oldest.version, newest.version);
            let path = format!("{path}/versions?first={first}&last={last}");
            self.call::<Vec<RefRecord>>(&Request::new_json(Method::DELETE, path)).await?;
        }
        Ok(records)
    }

    /// The graph file `bytes` with a `hash` line in place of each `ref` line.
    pub async fn resolve_ref_lines(&self, bytes: Bytes) -> Result<Bytes> {
        let lines = RefLines::find(bytes)?;
        let resolve_selector = async |selector: String| match self.get_ref(&selector).await {
            Err(ClientError::Rejected(body)) if body.code == ErrorCode::NotFound => Ok(None),
            result => result.map(|record| Some(record.hash)),
        };
        let hashes = stream::iter(lines.list_selectors()).map(resolve_selector);
        let hashes: Vec<_> = hashes.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        Ok(lines.replace_lines(&hashes)?)
    }
}
