//! The cluster's certificate authority. Holding its key is what makes a machine a member.
//!
//! Each node issues its own certificate in memory when it starts, so one directory serves every
//! machine and no certificate needs renewal.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use std::sync::Arc;

/// The name in every node's certificate. Nodes verify membership, not host names.
const PEER_NAME: &str = "node.hashfold.invalid";

#[derive(Debug, thiserror::Error)]
#[error("invalid cluster credentials: {0}")]
pub struct CredentialsError(String);

fn convert_error(error: impl std::fmt::Display) -> CredentialsError {
    CredentialsError(error.to_string())
}

#[derive(Clone)]
pub struct Credentials {
    pub ca_certificate_pem: String,
    /// Secret.
    pub ca_key_pem: String,
}

pub(crate) fn get_peer_name() -> ServerName<'static> {
    ServerName::try_from(PEER_NAME).expect("PEER_NAME is a DNS name")
}

fn create_ca_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Hashfold cluster CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// P-256, because a handshake with rcgen's default, P-384, costs over ten times the CPU.
fn generate_key() -> Result<KeyPair, CredentialsError> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(convert_error)
}

/// Prefers AES-128-GCM, which is the fastest suite on CPUs with AES instructions. It omits the key
/// exchange on P-384. A rustls server demands that one if both sides support it, whatever their order,
/// which costs a round trip and most of a handshake's CPU time.
fn create_provider() -> Arc<CryptoProvider> {
    #[expect(deprecated, reason = "only for its lack of post-quantum key exchange")]
    let mut provider = ring::default_provider();
    let preferred = ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != preferred);
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    Arc::new(provider)
}

impl Credentials {
    /// Creates the credentials of a new cluster.
    pub fn generate() -> Result<Self, CredentialsError> {
        let key = generate_key()?;
        let certificate = create_ca_parameters().self_signed(&key).map_err(convert_error)?;
        Ok(Self { ca_certificate_pem: certificate.pem(), ca_key_pem: key.serialize_pem() })
    }

    /// The same certificate and key, in the text that [`Self::generate`] would give them.
    pub fn normalize_pem(&self) -> Result<Self, CredentialsError> {
        let normalize = |text: &str, label: &str| {
            let sections = pem::parse_many(text).map_err(convert_error)?;
            let section = sections.into_iter().find(|section| section.tag() == label);
            let section =
                section.ok_or_else(|| convert_error(format!("found no PEM section {label:?}")))?;
            Ok(pem::encode(&pem::Pem::new(label, section.into_contents())))
        };
        Ok(Self {
            ca_certificate_pem: normalize(&self.ca_certificate_pem, "CERTIFICATE")?,
            ca_key_pem: normalize(&self.ca_key_pem, "PRIVATE KEY")?,
        })
    }

    /// The TLS configuration of an HTTP API that clients reach at `hosts`, names or IP addresses.
    pub fn create_api_config(&self, hosts: Vec<String>) -> Result<ServerConfig, CredentialsError> {
        let (certificate, key) =
            self.issue_certificate(hosts, vec![ExtendedKeyUsagePurpose::ServerAuth])?;
        ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder.with_no_client_auth().with_single_cert(vec![certificate], key)
            })
            .map_err(convert_error)
    }

    pub(crate) fn create_peer_configs(
        &self,
    ) -> Result<(ClientConfig, ServerConfig), CredentialsError> {
        let usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let (certificate, key) = self.issue_certificate(vec![PEER_NAME.into()], usages)?;
        let ca_certificate = CertificateDer::from_pem_slice(self.ca_certificate_pem.as_bytes())
            .map_err(|error| convert_error(format!("the CA certificate is not PEM: {error}")))?;
        let mut roots = RootCertStore::empty();
        roots.add(ca_certificate).map_err(convert_error)?;
        let (roots, provider) = (Arc::new(roots), create_provider());

        let verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifier.build().map_err(convert_error)?;
        verifier
            .verify_server_cert(&certificate, &[], &get_peer_name(), &[], UnixTime::now())
            .map_err(|_| convert_error("the CA key does not belong to the CA certificate"))?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(convert_error)?
            .with_webpki_verifier(verifier)
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())
            .map_err(convert_error)?;
        // Every peer has the same name, so a session ticket would go to the wrong one.
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(convert_error)?
            .with_client_cert_verifier(verifier.build().map_err(convert_error)?)
            .with_single_cert(vec![certificate], key)
            .map_err(convert_error)?;
        server.send_tls13_tickets = 0;
        Ok((client, server))
    }

    fn issue_certificate(
        &self,
        names: Vec<String>,
        usages: Vec<ExtendedKeyUsagePurpose>,
    ) -> Result<(CertificateDer<'static>, PrivateKeyDer<'static>), CredentialsError> {
        let ca_key = KeyPair::from_pem(&self.ca_key_pem)
            .map_err(|error| convert_error(format!("the CA key is not a PEM key: {error}")))?;
        let mut parameters = CertificateParams::new(names).map_err(convert_error)?;
        parameters.distinguished_name.push(DnType::CommonName, "Hashfold node");
        parameters.extended_key_usages = usages;
        // rcgen's default is 1975, and a machine that has lost its clock starts in 1970.
        parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
        parameters.use_authority_key_identifier_extension = true;
        let key = generate_key()?;
        let issuer = Issuer::new(create_ca_parameters(), ca_key);
        let certificate = parameters.signed_by(&key, &issuer).map_err(convert_error)?;
        Ok((certificate.into(), PrivateKeyDer::Pkcs8(key.serialize_der().into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn peers_agree_on_x25519_without_a_retry() {
        let (client, server) = Credentials::generate().unwrap().create_peer_configs().unwrap();
        let mut client = rustls::ClientConnection::new(client.into(), get_peer_name()).unwrap();
        let mut server = rustls::ServerConnection::new(server.into()).unwrap();
        let mut hello = Vec::new();
        client.write_tls(&mut hello).unwrap();
        server.read_tls(&mut &hello[..]).unwrap();
        server.process_new_packets().unwrap();
        assert_eq!(server.handshake_kind(), Some(rustls::HandshakeKind::Full));
        assert_eq!(server.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    }

    #[test]
    fn certificate_is_valid_at_the_unix_epoch() {
        let credentials = Credentials::generate().unwrap();
        let usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let (certificate, _) =
            credentials.issue_certificate(vec![PEER_NAME.into()], usages).unwrap();
        let mut roots = RootCertStore::empty();
        let pem = credentials.ca_certificate_pem.as_bytes();
        roots.add(CertificateDer::from_pem_slice(pem).unwrap()).unwrap();
        let builder = WebPkiServerVerifier::builder_with_provider(roots.into(), create_provider());
        let time = UnixTime::since_unix_epoch(Duration::ZERO);
        let result = builder.build().unwrap().verify_server_cert(
            &certificate,
            &[],
            &get_peer_name(),
            &[],
            time,
        );
        assert!(result.is_ok(), "{result:?}");
    }
}
