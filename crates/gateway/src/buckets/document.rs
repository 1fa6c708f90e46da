//! The parts of S3's XML documents that the S3 library ignores or alters.

use object_store::path::Path;
use quick_xml::{Reader, escape::unescape, events::Event};
use serde::Deserialize;

pub fn read_root_name(document: &[u8]) -> Option<String> {
    let mut reader = Reader::from_reader(document);
    loop {
        match reader.read_event().ok()? {
            Event::Start(tag) | Event::Empty(tag) => return Some(tag.local_name().as_ref().into()),
            Event::Eof => return None,
            _ => {}
        }
    }
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListingSummary {
    #[serde(default)]
    pub is_truncated: bool,
    #[serde(default)]
    pub contents: Vec<ListedKey>,
    #[serde(default)]
    pub common_prefixes: Vec<ListedKey>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListedKey {
    /// With its leading and final slash, which the library strips.
    #[serde(alias = "Prefix")]
    pub key: String,
}

impl ListingSummary {
    pub fn parse(document: &[u8]) -> Option<Self> {
        read_root_name(document).filter(|name| name.starts_with("ListBucket"))?;
        quick_xml::de::from_reader(document).ok()
    }
}

/// The library refuses a whole listing for one key with an empty segment or a control character.
/// This replaces such keys, which the [`ListingSummary`] of `document` has.
pub fn replace_invalid_keys(document: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut output, mut copied_size) = (Reader::from_reader(document), Vec::new(), 0);
    loop {
        match reader.read_event().ok()? {
            Event::Start(tag) if matches!(tag.local_name().as_ref(), "Key" | "Prefix") => {
                let span = reader.read_to_end(tag.name()).ok()?;
                let (start, end) = (span.start as usize, span.end as usize);
                let key = unescape(str::from_utf8(document.get(start..end)?).ok()?);
                if key.is_ok_and(|key| Path::parse(key).is_err()) {
                    output.extend(document[copied_size..start].iter().chain(b"invalid"));
                    copied_size = end;
                }
            }
            Event::Eof => return Some([&output, &document[copied_size..]].concat()),
            _ => {}
        }
    }
}
