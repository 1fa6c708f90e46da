//! `s3://` URLs in place of local paths. An object is a blob, and a prefix is a tree.

use super::export::{is_claim_key, is_pending_key, join_key};
use super::hash_cache::HashCache;
use super::ingest::{BucketInput, plan_bucket_positions};
use crate::api::{Bucket, BucketCredentials, BucketObject, BucketPage};
use crate::file_tree::describe_tree;
use crate::graph_file::GraphFile;
use crate::{Client, ClientError, HashedPath, Result};
use hashfold_model::{ClusterView, Handle, Hash, Kind, Object, Position};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const SCHEME: &str = "s3://";

pub fn is_bucket_url(path: impl AsRef<Path>) -> bool {
    path.as_ref().to_str().is_some_and(|path| path.starts_with(SCHEME))
}

/// A path of a graph file, which is a URL or relative to `directory`.
pub(crate) fn resolve_path(directory: &Path, path: &str) -> PathBuf {
    if is_bucket_url(path) { path.into() } else { directory.join(path) }
}

/// The bucket's name and the key.
pub(crate) fn split_url(url: &Path) -> (&str, &str) {
    let path = url.to_str().and_then(|url| url.strip_prefix(SCHEME)).unwrap_or_default();
    path.split_once('/').unwrap_or((path, ""))
}

impl Bucket {
    /// Reads the variables that the AWS tools read.
    pub(crate) fn from_environment(name: &str) -> Result<Self> {
        let find_value = |names: &[&str]| {
            let mut values = names.iter().filter_map(|name| std::env::var(name).ok());
            values.find(|value| !value.trim().is_empty()).map(|value| value.trim().to_owned())
        };
        let keys = (find_value(&["AWS_ACCESS_KEY_ID"]), find_value(&["AWS_SECRET_ACCESS_KEY"]));
        let credentials = match keys {
            (Some(access_key_id), Some(secret_access_key)) => {
                let session_token = find_value(&["AWS_SESSION_TOKEN"]);
                Some(BucketCredentials { access_key_id, secret_access_key, session_token })
            }
            (None, None) => None,
            _ => {
                let message = "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither";
                return Err(ClientError::InvalidInput(message.into()));
            }
        };
        Ok(Self {
            name: name.into(),
            endpoint: find_value(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]),
            region: find_value(&["AWS_REGION", "AWS_DEFAULT_REGION"]),
            credentials,
        })
    }
}

/// What a URL names.
struct Listing {
    /// Empty, or ends with a slash. All keys start with it.
    prefix: String,
    objects: Vec<BucketObject>,
    /// The keys of the directory markers, with their final slash.
    markers: Vec<String>,
    is_tree: bool,
}

impl Listing {
    fn describe_contents(&self, hashes: &[Hash]) -> Result<HashedPath, String> {
        let mut files = self.objects.iter().zip(hashes).map(|(object, &hash)| {
            (&object.key[self.prefix.len()..], Handle { kind: Kind::Blob, size: object.size, hash })
        });
        match (!self.is_tree).then(|| files.next()).flatten() {
            Some((_, handle)) => Ok(HashedPath { handle, objects: Vec::new() }),
            None => {
                let empty = Object::from_blob(Vec::new()).handle();
                let markers = self.markers.iter().map(|key| (&key[self.prefix.len()..], empty));
                describe_tree(files.chain(markers))
            }
        }
    }
}

impl Client {
    /// Hashes the local ones of `paths`, and ingests the URLs. With `graph`, `paths` are those of
    /// [`GraphFile::list_files`].
    pub(crate) async fn hash_or_ingest_paths(
        &self,
        paths: Vec<PathBuf>,
        confirms_copies: bool,
        graph: Option<&GraphFile<'_>>,
    ) -> Result<Vec<Result<HashedPath>>> {
        let are_urls: Vec<bool> = paths.iter().map(is_bucket_url).collect();
        let (urls, paths): (Vec<_>, Vec<_>) =
            paths.into_iter().partition(|path| is_bucket_url(path));
        let mut local = self.hash_paths(paths).await.into_iter();
        let mut remote = self.ingest_urls(&urls, confirms_copies, graph).await?.into_iter();
        let take_next = |is_url| if is_url { remote.next() } else { local.next() };
        Ok(are_urls.into_iter().filter_map(take_next).collect())
    }

    /// Stores the blobs of each of `urls`. The caller uploads the trees, which the results hold.
    async fn ingest_urls(
        &self,
        urls: &[PathBuf],
        confirms_copies: bool,
        graph: Option<&GraphFile<'_>>,
    ) -> Result<Vec<Result<HashedPath>>> {
        let mut keys_by_bucket = BTreeMap::<&str, Vec<(usize, &str)>>::new();
        for (index, (name, key)) in urls.iter().map(|url| split_url(url)).enumerate() {
            keys_by_bucket.entry(name).or_default().push((index, key));
        }
        let mut results = BTreeMap::new();
        for (name, keys) in keys_by_bucket {
            let bucket = Bucket::from_environment(name)?;
            let (indexes, keys): (Vec<_>, Vec<_>) = keys.into_iter().unzip();
            let listings = self.list_keys(&bucket, &keys).await?;
            let plan_positions = |view: &ClusterView| {
                let inputs = indexes.iter().zip(&listings).map(|(index, listing)| BucketInput {
                    url: &urls[*index],
                    objects: &listing.objects,
                    is_tree: listing.is_tree,
                });
                plan_bucket_positions(&Vec::from_iter(inputs), graph, view)
            };
            let hashes =
                self.ingest_listings(&bucket, &listings, confirms_copies, plan_positions).await?;
            let mut hashes = &hashes[..];
            for (index, listing) in indexes.into_iter().zip(&listings) {
                let own_hashes = hashes.split_off(..listing.objects.len()).unwrap_or_default();
                let result = listing.describe_contents(own_hashes);
                results.insert(index, result.map_err(|e| ClientError::from_path(&urls[index], e)));
            }
        }
        Ok(results.into_values().collect())
    }

    /// Some programs mark the directory `p` by an empty object `p`, without a slash.
    async fn is_directory_marker(&self, bucket: &Bucket, object: &BucketObject) -> Result<bool> {
        if object.size > 0 {
            return Ok(false);
        }
        match self.list_bucket(bucket, &join_key(&object.key, ""), false).await {
            Ok(page) => Ok(!(page.objects.is_empty() && page.directories.is_empty())),
            // The credentials need not allow a listing.
            Err(error) if error.is_access_denied() => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn list_keys(&self, bucket: &Bucket, keys: &[&str]) -> Result<Vec<Listing>> {
        let may_be_object = |key: &str| !key.is_empty() && !key.ends_with('/');
        let object_keys = keys.iter().filter(|key| may_be_object(key)).map(ToString::to_string);
        let object_keys: Vec<_> = object_keys.collect();
        let mut found = self.describe_bucket_objects(bucket, &object_keys).await?.into_iter();
        let mut listings = Vec::new();
        for key in keys {
            if let Some(object) = may_be_object(key).then(|| found.next()).flatten().flatten()
                && !self.is_directory_marker(bucket, &object).await?
            {
                let prefix = key[..key.rfind('/').map_or(0, |index| index + 1)].into();
                listings.push(Listing {
                    prefix,
                    objects: vec![object],
                    markers: Vec::new(),
                    is_tree: false,
                });
                continue;
            }
            let prefix = join_key(key, "");
            let BucketPage { mut objects, directories, .. } =
                self.list_bucket(bucket, &prefix, true).await?;
            objects.retain(|object| !is_claim_key(&object.key) && !is_pending_key(&object.key));
            let markers = directories.into_iter().map(|key| key + "/");
            let markers: Vec<_> = markers.filter(|key| !is_claim_key(key)).collect();
            let mut keys = objects.iter().map(|object| &object.key).chain(&markers);
            let is_invalid = |segment| matches!(segment, "" | "." | "..");
            if let Some(key) = keys.find(|key| key.split_terminator('/').any(is_invalid)) {
                let cause = "the key has an empty segment, \".\" or \"..\"";
                return Err(ClientError::from_path(bucket.format_url(key).as_ref(), cause));
            }
            if objects.is_empty() && markers.is_empty() {
                let url = bucket.format_url(key);
                return Err(ClientError::from_path(url.as_ref(), "no such object or prefix"));
            }
            listings.push(Listing { prefix, objects, markers, is_tree: true });
        }
        Ok(listings)
    }

    /// Returns the hashes of all objects in order, and ingests those that the tenant may lack.
    /// `plan_positions` returns the positions of all.
    async fn ingest_listings(
        &self,
        bucket: &Bucket,
        listings: &[Listing],
        confirms_copies: bool,
        plan_positions: impl FnOnce(&ClusterView) -> Vec<Position>,
    ) -> Result<Vec<Hash>> {
        let mut caches = BTreeMap::new();
        let (mut objects, mut hashes) = (Vec::new(), Vec::new());
        for Listing { prefix, objects: listed, .. } in listings {
            let cache = caches.entry(prefix).or_insert_with(|| HashCache::open(bucket, prefix));
            objects.extend(listed.iter().map(|object| (prefix, object)));
            hashes.extend(listed.iter().map(|object| cache.find_hash(object)));
        }
        let known_hashes: Vec<_> = hashes.iter().flatten().copied().collect();
        let missing_hashes = self.find_objects_to_send(&known_hashes, confirms_copies).await?;
        let is_stored =
            |index: &usize| hashes[*index].is_some_and(|h| !missing_hashes.contains(&h));
        let indexes: Vec<_> = (0..objects.len()).filter(|index| !is_stored(index)).collect();
        // An empty object needs no read.
        let (empty_indexes, indexes): (Vec<_>, Vec<_>) =
            indexes.into_iter().partition(|index| objects[*index].1.size == 0);
        if !empty_indexes.is_empty() {
            let blob = Object::from_blob(Vec::new());
            empty_indexes.iter().for_each(|index| hashes[*index] = Some(blob.handle().hash));
            self.store_objects(vec![blob.into()], confirms_copies, None).await?;
        }
        let new_objects: Vec<_> = indexes.iter().map(|index| objects[*index].1.clone()).collect();
        let state = Mutex::new((caches, hashes));
        let record_hash = |offset: usize, hash| {
            let ((caches, hashes), (prefix, object)) =
                (&mut *state.lock(), objects[indexes[offset]]);
            hashes[indexes[offset]] = Some(hash);
            caches.entry(prefix).and_modify(|cache| cache.insert_hash(object, hash));
        };
        let select_positions = |view: &ClusterView| {
            let positions = plan_positions(view);
            indexes.iter().map(|index| positions[*index]).collect()
        };
        let result =
            self.ingest_at_positions(bucket, &new_objects, select_positions, &record_hash).await;
        let (caches, hashes) = state.into_inner();
        // Without the cache, the next run is only slower.
        caches.values().for_each(|cache| _ = cache.save_entries());
        result.map(|()| hashes.into_iter().flatten().collect())
    }
}
