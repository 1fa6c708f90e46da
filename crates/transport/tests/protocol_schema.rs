//! Fails if the schema of a message between nodes changes while `PROTOCOL_VERSION` stays.
//!
//! Messages are private to their crates, and some embed encoded values as bytes. So the schema is read from
//! the source: every `Rpc`, and every serialized type of every crate that a node runs. That includes
//! types that no message has. `docs/testing.md` describes how to refresh the snapshot.

use hashfold_model::Kind;
use hashfold_transport::tls::PROTOCOL_VERSION;
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use syn::visit::{self, Visit};
use syn::{Attribute, Item};

/// For each release, its commit and the first line of its snapshot. Never change a row.
const RELEASES: &[(&str, &str)] = &[("ca8a570d", "8 3c6db9418e29e08c")];
const RELEASES_WITHOUT_SCHEMA: &[&str] = &["e766293", "437c4ec", "a405c0b", "c489607", "84dff27"];
/// No node sends their types.
const EXCLUDED_CRATES: &[&str] = &["hashfold", "history", "oracle", "simulation"];
const SCHEMA_TRAITS: &[&str] = &["Rpc", "Serialize", "Deserialize", "Serializer", "Deserializer"];
const REFRESH_VARIABLE: &str = "HASHFOLD_REFRESH_SCHEMA";
const SNAPSHOT_PATH: &str = "transport/tests/protocol_schema.txt";

struct Definition {
    crate_name: String,
    name: String,
    tokens: Vec<String>,
    /// Otherwise it is an alias or a constant, which counts if the schema names it.
    is_in_schema: bool,
}

struct DefinitionCollector<'a> {
    crate_name: &'a str,
    definitions: &'a mut Vec<Definition>,
}

/// Omits what cannot affect an encoding: visibility, trailing commas, and attributes other than Serde's.
fn append_tokens(stream: TokenStream, tokens: &mut Vec<String>) {
    let mut trees = stream.into_iter().peekable();
    while let Some(tree) = trees.next() {
        let mut take_group = |delimiter| {
            trees.next_if(|next| matches!(next, TokenTree::Group(g) if g.delimiter() == delimiter))
        };
        match &tree {
            TokenTree::Ident(name) if name == "pub" => drop(take_group(Delimiter::Parenthesis)),
            TokenTree::Punct(sign) if sign.as_char() == '#' => {
                let attribute = take_group(Delimiter::Bracket).map(|group| group.to_token_stream());
                let mut attribute_tokens = Vec::new();
                append_tokens(attribute.unwrap_or_default(), &mut attribute_tokens);
                if attribute_tokens
                    .get(1)
                    .is_some_and(|name| name == "serde" || name.starts_with("cfg"))
                {
                    tokens.extend(attribute_tokens);
                }
            }
            TokenTree::Group(group) => {
                tokens.push(format!("{:?}", group.delimiter()));
                append_tokens(group.stream(), tokens);
                tokens.pop_if(|last| last == ",");
                tokens.push("end".into());
            }
            _ => tokens.push(tree.to_string()),
        }
    }
}

fn names_schema_trait(syntax: &impl ToTokens) -> bool {
    let text = syntax.to_token_stream().to_string();
    text.split(|c: char| !c.is_alphanumeric()).any(|word| SCHEMA_TRAITS.contains(&word))
}

fn derives_serde(attributes: &[Attribute]) -> bool {
    attributes
        .iter()
        .any(|attribute| !attribute.path().is_ident("doc") && names_schema_trait(attribute))
}

impl Visit<'_> for DefinitionCollector<'_> {
    fn visit_item(&mut self, item: &Item) {
        let mut tokens = Vec::new();
        append_tokens(item.to_token_stream(), &mut tokens);
        if tokens.get(1..4).is_some_and(|start| start == ["cfg", "Parenthesis", "test"]) {
            return;
        }
        let (name, is_in_schema) = match item {
            Item::Struct(item) if derives_serde(&item.attrs) => (item.ident.to_string(), true),
            Item::Enum(item) if derives_serde(&item.attrs) => (item.ident.to_string(), true),
            Item::Impl(item)
                if let Some((_, path, _)) = &item.trait_
                    && let Some(name) = path.segments.last().map(|segment| &segment.ident)
                    && names_schema_trait(name) =>
            {
                (format!("{name} for {}", item.self_ty.to_token_stream()), true)
            }
            // A field's own encoding.
            Item::Fn(item) if names_schema_trait(&item.sig) => (item.sig.ident.to_string(), true),
            // It may define messages.
            Item::Macro(item) => (format!("{}!", item.mac.path.to_token_stream()), true),
            Item::Const(item) => {
                (item.ident.to_string(), item.ident.to_string().ends_with("FORMAT_VERSION"))
            }
            Item::Type(item) => (item.ident.to_string(), false),
            _ => return visit::visit_item(self, item),
        };
        let crate_name = self.crate_name.into();
        self.definitions.push(Definition { crate_name, name, tokens, is_in_schema });
    }
}

fn compute_digest(text: &str) -> String {
    format!("{:016x}", Kind::Blob.hash_bytes(text.as_bytes()).get_prefix())
}

/// One sorted line for each definition in `sources`, which are files with the names of their crates.
fn describe_schema(sources: &[(String, String)]) -> String {
    let mut definitions = Vec::new();
    for (crate_name, source) in sources {
        let file = syn::parse_file(source).unwrap();
        DefinitionCollector { crate_name, definitions: &mut definitions }.visit_file(&file);
    }
    let (mut lines, mut used_tokens) = (Vec::new(), BTreeSet::new());
    while let Some(index) =
        definitions.iter().position(|item| item.is_in_schema || used_tokens.contains(&item.name))
    {
        let Definition { crate_name, name, tokens, .. } = definitions.swap_remove(index);
        lines.push(format!("{crate_name} {name} {}\n", compute_digest(&tokens.join(" "))));
        used_tokens.extend(tokens);
    }
    lines.sort();
    lines.concat()
}

/// Returns the snapshot of `schema`, unless `version` is released with another schema.
fn create_snapshot(version: u8, schema: &str, releases: &[(&str, &str)]) -> Result<String, String> {
    let header = format!("{version} {}", compute_digest(schema));
    for (commit, released_header) in releases {
        let released_version: u8 = released_header.split(' ').next().unwrap().parse().unwrap();
        if version <= released_version && header != *released_header {
            return Err(format!(
                "the schema is {header}, but commit {commit} has released {released_header}; raise \
                 PROTOCOL_VERSION, and then refresh the snapshot"
            ));
        }
    }
    Ok(format!("{header}\n{schema}"))
}

fn get_crates_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn list_file_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

fn read_sources() -> Vec<(String, String)> {
    let (directory, mut sources) = (get_crates_directory(), Vec::new());
    for crate_name in list_file_names(&directory) {
        let mut paths = vec![directory.join(&crate_name).join("src")];
        while let Some(path) = paths.pop() {
            if EXCLUDED_CRATES.contains(&&crate_name[..]) || path.file_stem().unwrap() == "tests" {
                continue;
            } else if path.is_dir() {
                paths.extend(list_file_names(&path).iter().map(|name| path.join(name)));
            } else if path.extension().is_some_and(|extension| extension == "rs") {
                sources.push((crate_name.clone(), fs::read_to_string(path).unwrap()));
            }
        }
    }
    sources
}

#[test]
fn schema_equals_the_snapshot_of_the_protocol_version() {
    let schema = describe_schema(&read_sources());
    let snapshot = create_snapshot(PROTOCOL_VERSION, &schema, RELEASES).unwrap();
    let path = get_crates_directory().join(SNAPSHOT_PATH);
    if std::env::var_os(REFRESH_VARIABLE).is_some() {
        fs::write(&path, &snapshot).unwrap();
    }
    let expected = fs::read_to_string(path).unwrap();
    let [lines, expected_lines] =
        [&snapshot, &expected].map(|text| BTreeSet::from_iter(text.lines()));
    assert!(
        snapshot == expected,
        "the schema has changed: {:#?}\nIf version {PROTOCOL_VERSION} is not released, run \
         `{REFRESH_VARIABLE}=1 cargo test -p hashfold-transport --test protocol_schema`. Otherwise add \
         its release to RELEASES, and raise PROTOCOL_VERSION.",
        Vec::from_iter(lines.symmetric_difference(&expected_lines))
    );
}

#[test]
fn every_release_with_an_upgrade_fixture_has_a_frozen_schema() {
    let names = list_file_names(&get_crates_directory().join("hashfold/tests/upgrade"));
    let commits = BTreeSet::from_iter(names.iter().filter_map(|name| name.strip_suffix(".tar.xz")));
    let listed_commits = RELEASES.iter().map(|(commit, _)| commit).chain(RELEASES_WITHOUT_SCHEMA);
    assert_eq!(
        commits,
        listed_commits.copied().collect(),
        "add each release to RELEASES, with the first line of its commit's crates/{SNAPSHOT_PATH}"
    );
}

#[test]
fn released_version_accepts_only_its_own_schema() {
    let snapshot = create_snapshot(3, "first", &[]).unwrap();
    let releases = [("commit", snapshot.lines().next().unwrap())];
    let cases = [(3, "first"), (3, "second"), (2, "first"), (4, "second")];
    let results =
        cases.map(|(version, schema)| create_snapshot(version, schema, &releases).is_ok());
    assert_eq!(results, [true, false, false, true]);
}

#[test]
fn schema_follows_every_change_of_an_encoding_and_no_comment() {
    const SOURCE: &str = "
        const LENGTH: usize = 4; const TIMEOUT: u64 = 5; const FORMAT_VERSION: u8 = 6;
        type Key = [u8; LENGTH];
        #[derive(Serialize, Deserialize)] struct Request { key: Key, mode: Mode }
        #[derive(Clone, serde::Serialize)] enum Mode { Read, Write(u32) }
        impl Rpc for Request { const METHOD: u16 = 100; type Reply = bool; }
        impl Serialize for Key { fn serialize(&self) { encode_compactly() } }
        fn encode_field<S: Serializer>() { encode_differences() }
        declare_rpcs! { 200: Mode => u64, }
        struct Local { count: u16 }
        #[cfg(test)] mod tests { #[derive(Serialize)] struct Sample(i8); }";
    let describe_source = |source: &str| describe_schema(&[("node".into(), source.into())]);
    let is_changed = |(old, new): &(&str, &str)| {
        assert!(SOURCE.contains(old), "{old}");
        describe_source(&SOURCE.replace(old, new)) != describe_source(SOURCE)
    };
    for change in [
        ("key: Key, mode: Mode", "mode: Mode, key: Key"),
        ("key: Key", "#[serde(skip)] key: Key"),
        ("Write(u32)", "Write(i32)"),
        ("Read,", "Read, Delete,"),
        ("= 4", "= 8"),
        ("= 6", "= 7"),
        ("= 100", "= 101"),
        ("Reply = bool", "Reply = ()"),
        ("encode_compactly", "encode_plainly"),
        ("encode_differences", "encode_plainly"),
        ("=> u64,", "=> u64, 201: Key => (),"),
        ("struct Local {", "fn run() { impl Rpc for Mode {} } struct Local {"),
    ] {
        assert!(is_changed(&change), "{change:?}");
    }
    for change in [
        ("key: Key, mode: Mode", "/** A comment. */ pub(crate) key: Key, pub mode: Mode,"),
        ("Clone,", "Clone, Debug,"),
        ("= 5", "= 9"),
        ("count: u16", "count: u32"),
        ("Sample(i8)", "Sample(u8)"),
    ] {
        assert!(!is_changed(&change), "{change:?}");
    }
}
