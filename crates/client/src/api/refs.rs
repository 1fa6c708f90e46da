//! Refs: names with a history of versions.

use super::parse_period;
use hashfold_model::{Hash, Kind};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use utoipa::ToSchema;

const MAX_NAME_BYTES: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefRecord {
    pub name: String,
    pub version: u64,
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub kind: Kind,
    pub size: u64,
    pub created_at_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RefRequest {
    #[schema(value_type = String)]
    pub hash: Hash,
    /// The number that the newest version must have, or 0 if there must be none.
    pub if_version: Option<u64>,
    /// Any text that is new to the tenant. Requests with the same ID add one version.
    pub request_id: Option<String>,
}

/// Which version of a ref is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionSelector {
    Newest,
    Number(u64),
    /// The newest one that was created before these milliseconds since the Unix epoch.
    Before(u64),
}

/// `NAME`, `NAME@latest`, `NAME@VERSION`, `NAME@DATE` or `NAME@TIME`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefSelector {
    pub name: String,
    pub version: VersionSelector,
}

impl RefSelector {
    pub fn parse(text: &str) -> Result<Self, String> {
        let (name, version) = text.split_once('@').unwrap_or((text, "latest"));
        validate_ref_name(name)?;
        let version = match version.parse() {
            _ if version.eq_ignore_ascii_case("latest") => VersionSelector::Newest,
            Ok(number) => VersionSelector::Number(number),
            Err(_) => {
                let period = parse_period(version).map_err(|error| {
                    format!(
                        "invalid version \"{version:.80}\": it is no number; as a date, {error}"
                    )
                })?;
                // A time includes its second, since that is how times are printed.
                VersionSelector::Before(period.end.max(period.start + 1000))
            }
        };
        Ok(Self { name: name.into(), version })
    }

    /// The numbers that the version may have, and the time that its creation precedes.
    pub fn get_bounds(&self) -> (RangeInclusive<u64>, u64) {
        match self.version {
            VersionSelector::Newest => (1..=u64::MAX, u64::MAX),
            VersionSelector::Number(number) => (number..=number, u64::MAX),
            VersionSelector::Before(time_ms) => (1..=u64::MAX, time_ms),
        }
    }
}

/// Checks that `name` is safe in a URL, a terminal and a spreadsheet, and differs from a hash.
pub fn validate_ref_name(name: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let is_valid = |segment: &str| {
        segment.starts_with(|character: char| character.is_ascii_alphanumeric())
            && segment.bytes().all(is_allowed)
    };
    let is_hash = name.split('/').next().is_some_and(|first| first.parse::<Hash>().is_ok());
    if name.len() <= MAX_NAME_BYTES && name.split('/').all(is_valid) && !is_hash {
        return Ok(());
    }
    Err(format!(
        "invalid ref name {:?}: expected up to {MAX_NAME_BYTES} letters, digits, '.', '_', '-' and \
         '/', with a letter or digit at the start and after each '/', and no hash at the start",
        name.chars().take(80).collect::<String>()
    ))
}

#[cfg(test)]
mod tests {
    use super::{VersionSelector::*, *};

    #[test]
    fn a_selector_has_a_number_a_day_or_a_time() {
        let parse_version = |text| RefSelector::parse(text).map(|selector| selector.version);
        assert_eq!(parse_version("audit/tas"), Ok(Newest));
        assert_eq!(parse_version("audit/tas@3"), Ok(Number(3)));
        assert_eq!(parse_version("a@1970-01-02"), Ok(Before(2 * 86_400_000)));
        assert_eq!(parse_version("a@1970-01-01T00:00:05Z"), Ok(Before(6000)));
        for text in ["", "a@", "a@-1", "a//b", "a/", "../a", "=a", "a b", "é", &"0".repeat(64)] {
            assert!(RefSelector::parse(text).is_err(), "{text}");
        }
    }
}
