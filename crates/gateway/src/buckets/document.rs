//! The parts of S3's XML documents that the S3 library ignores or alters.

use quick_xml::{Reader, events::Event};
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
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct ListedKey {
    /// With its leading and final slash, which the library strips.
    pub key: String,
}

impl ListingSummary {
    pub fn parse(document: &[u8]) -> Option<Self> {
        read_root_name(document).filter(|name| name.starts_with("ListBucket"))?;
        quick_xml::de::from_reader(document).ok()
    }
}
