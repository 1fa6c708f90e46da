//! Creates a cluster's secrets.

use crate::founding_permit::PermitFile;
use crate::node_command::create_private_directory;
use anyhow::{Result, ensure};
use hashfold_client::{CredentialsDirectory, write_private_file};
use hashfold_model::Hash;
use hashfold_transport::tls::Credentials;

/// The certificate is written last, so an interrupted creation can be repeated.
pub fn has_credentials(directory: &CredentialsDirectory) -> bool {
    directory.0.join(CredentialsDirectory::CA_CERTIFICATE).exists()
}

pub fn create_credentials(directory: &CredentialsDirectory) -> Result<()> {
    let path = &directory.0;
    ensure!(!has_credentials(directory), "{} already holds credentials", path.display());
    create_private_directory(path)?;
    PermitFile::new(directory).create()?;
    let credentials = Credentials::generate()?;
    let files = [
        (CredentialsDirectory::ADMIN_TOKEN, format!("{}\n", Hash(rand::random()))),
        (CredentialsDirectory::CA_KEY, credentials.ca_key_pem),
        (CredentialsDirectory::CA_CERTIFICATE, credentials.ca_certificate_pem),
    ];
    for (name, contents) in files {
        write_private_file(&path.join(name), contents.as_bytes())?;
    }
    Ok(())
}
