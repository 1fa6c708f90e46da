//! Exports to a model of an object store, whose requests interleave at random.

use super::*;
use futures::FutureExt;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::cell::RefCell;

type Objects = BTreeMap<String, String>;

struct ModelTarget<'a> {
    objects: &'a RefCell<Objects>,
    enforces_conditions: bool,
    prefix: &'a str,
    files: Objects,
}

impl ExportTarget for ModelTarget<'_> {
    /// The name of a file that has other contents.
    type Error = String;

    async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, String> {
        futures::pending!();
        Ok(self.objects.borrow().keys().filter(|key| key.starts_with(prefix)).cloned().collect())
    }

    async fn find_object(&self, keys: &[String]) -> Result<Option<String>, String> {
        futures::pending!();
        Ok(keys.iter().find(|key| self.objects.borrow().contains_key(*key)).cloned())
    }

    async fn create_object(&self, key: &str, text: &str) -> Result<bool, String> {
        futures::pending!();
        if let Some(contents) = self.objects.borrow().get(key) {
            return Ok(contents == text);
        }
        if !self.enforces_conditions {
            futures::pending!();
        }
        self.objects.borrow_mut().insert(key.into(), text.into());
        Ok(true)
    }

    async fn write_files(&self, names: &[&str]) -> Result<(), String> {
        for name in names {
            if !self.create_object(&join_key(self.prefix, name), &self.files[*name]).await? {
                return Err(name.to_string());
            }
        }
        Ok(())
    }
}

impl<'a> ModelTarget<'a> {
    fn new(objects: &'a RefCell<Objects>, prefix: &'a str, version: &str) -> Self {
        let names = [".zmetadata", "a/.zarray", "a/0", &format!("a/{version}")];
        let files = names.into_iter().map(|name| (name.into(), version.into())).collect();
        Self { objects, enforces_conditions: true, prefix, files }
    }

    async fn export_tree(&self) -> Result<(), ExportError<String>> {
        Export::new(self.prefix, self.files.clone()).write_tree(self).await
    }

    /// Returns `None` if the export needs more than `request_count` requests.
    fn run_export(&self, request_count: usize) -> Option<Result<(), ExportError<String>>> {
        let mut export = Box::pin(self.export_tree());
        (0..=request_count).find_map(|_| export.as_mut().now_or_never())
    }

    fn read_tree(&self) -> Objects {
        let (objects, start) = (self.objects.borrow(), join_key(self.prefix, ""));
        let files = objects.iter().filter(|(key, _)| !is_claim_key(key));
        files
            .filter_map(|(key, text)| Some((key.strip_prefix(&start)?.into(), text.clone())))
            .collect()
    }
}

#[test]
fn an_interrupted_export_has_no_early_metadata_and_only_its_repetition_finishes_it() {
    for request_count in 0..=10 {
        let objects = RefCell::default();
        let [own, other] = ["1", "2"].map(|version| ModelTarget::new(&objects, "out", version));
        assert_eq!(own.run_export(request_count).is_some(), request_count == 10);
        let tree = own.read_tree();
        assert_eq!(tree.contains_key("a/.zarray"), tree.len() >= 3);
        assert_eq!(tree.contains_key(".zmetadata"), tree.len() == 4);
        let earlier = objects.borrow().clone();
        if !earlier.is_empty() {
            let refusal = ExportError::Refused(ExportRefusal::OtherExport);
            assert_eq!(other.run_export(99), Some(Err(refusal)));
            assert_eq!(*objects.borrow(), earlier);
        }
        assert_eq!(own.run_export(99), Some(Ok(())));
        assert_eq!(own.read_tree(), own.files);
    }
}

#[test]
fn a_foreign_or_changed_tree_is_never_touched() {
    for (is_exported, key) in
        [(false, "out/a/0"), (false, "out"), (true, "out/a/9"), (true, "out/.zmetadata")]
    {
        let objects = RefCell::default();
        let target = ModelTarget::new(&objects, "out", "1");
        if is_exported {
            assert_eq!(target.run_export(99), Some(Ok(())));
            objects.borrow_mut().remove("out/a/0");
        }
        objects.borrow_mut().insert(key.into(), "foreign".into());
        let earlier = objects.borrow().clone();
        assert!(target.run_export(99).unwrap().is_err(), "{key}");
        assert_eq!(*objects.borrow(), earlier);
    }
}

#[test]
fn a_reserved_name_is_refused_unless_it_is_a_copied_claim() {
    let marker = format!(".hashfold-export/{}", Kind::Blob.hash_bytes(b""));
    for (name, is_claim) in [
        (".hashfold-export/claim", true),
        (&format!("a/{marker}"), true),
        (".hashfold-export/notes", false),
        ("a/.hashfold-export/notes", false),
        ("a/.hashfold-export/logs/claim", false),
        (".hashfold-export", false),
        ("a/.hashfold-pending-notes", false),
    ] {
        let objects = RefCell::default();
        let mut target = ModelTarget::new(&objects, "out", "1");
        let expected_files = target.files.clone();
        target.files.insert(name.into(), "contents".into());
        if is_claim {
            assert_eq!(target.run_export(99), Some(Ok(())));
            assert_eq!(target.read_tree(), expected_files);
        } else {
            let refusal = ExportError::Refused(ExportRefusal::ReservedName(name.into()));
            assert_eq!(target.run_export(99), Some(Err(refusal)));
            assert!(objects.borrow().is_empty());
        }
    }
}

#[test]
fn each_concurrent_export_that_succeeds_keeps_its_whole_tree() {
    for seed in 0..20_000 {
        let (mut random, objects) = (StdRng::seed_from_u64(seed), RefCell::default());
        let (enforces_conditions, is_nested) = (seed % 2 == 0, seed % 3 == 0);
        let writers = [("out", "1"), ("out", "1"), (if is_nested { "out/a" } else { "out" }, "2")];
        let targets = writers.map(|(prefix, version)| ModelTarget {
            enforces_conditions,
            ..ModelTarget::new(&objects, prefix, version)
        });
        let mut exports = Vec::from_iter(targets.iter().map(|t| (t, Box::pin(t.export_tree()))));
        let mut confirmed = Vec::new();
        while !exports.is_empty() {
            let index = random.random_range(0..exports.len());
            if let Some(result) = exports[index].1.as_mut().now_or_never() {
                let (target, _) = exports.swap_remove(index);
                confirmed.extend(result.is_ok().then_some(target));
            }
            assert!(confirmed.iter().all(|t| t.read_tree() == t.files), "seed {seed}");
        }
        assert!(!confirmed.is_empty() || is_nested || !enforces_conditions, "seed {seed}");
    }
}
