//! Checks the paths and names to which outputs are written.

use crate::{ClientError, Result};
use hashfold_model::{Set, validate_entry_name};
use std::path::Path;

/// Refuses a URL that is not a bucket's, which would become a local directory such as `gs:`.
/// Path libraries shorten `://` to `:/`, so one slash suffices.
pub fn validate_output_path(path: &Path) -> Result<()> {
    let is_scheme = |text: &str| {
        text.starts_with(|first: char| first.is_ascii_alphabetic())
            && text.chars().all(|item| item.is_ascii_alphanumeric() || "+-.:".contains(item))
    };
    match path.to_string_lossy().trim_start().split_once(":/") {
        Some((scheme, _)) if is_scheme(scheme) && !crate::is_bucket_url(path) => {
            Err(ClientError::InvalidInput(format!(
                "output {path:?} is an unsupported URL: a bucket's starts with s3://, and a local \
                 path with such a name must start with ./"
            )))
        }
        _ => Ok(()),
    }
}

/// Checks that each of `names` is a relative path below the output directory, and that none is
/// inside another.
pub fn validate_output_names<'a>(names: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
    let create_error = |name: &str, cause: String| {
        ClientError::InvalidInput(format!("output {name:?} cannot be written as a file: {cause}"))
    };
    let mut parents = Set::default();
    for name in names.clone() {
        let result = name.split('/').try_for_each(validate_entry_name);
        result.map_err(|error| create_error(name, error.to_string()))?;
        parents.extend(name.match_indices('/').map(|(index, _)| &name[..index]));
    }
    match names.into_iter().find(|name| parents.contains(name)) {
        Some(name) => Err(create_error(name, "another output's path is inside it".into())),
        None => Ok(()),
    }
}
