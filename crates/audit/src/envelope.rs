//! DSSE envelopes with one Ed25519 signature.

use base64::{Engine, prelude::BASE64_STANDARD};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

const PAYLOAD_TYPE: &str = "application/vnd.in-toto+json";
/// The DER of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410).
const KEY_INFO_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SignatureError(pub(crate) String);

/// An Ed25519 public key. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey([u8; 32]);

impl PublicKey {
    pub fn to_pem(self) -> String {
        let text = BASE64_STANDARD.encode([&KEY_INFO_PREFIX[..], &self.0].concat());
        format!("-----BEGIN PUBLIC KEY-----\n{text}\n-----END PUBLIC KEY-----\n")
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = SignatureError;

    fn from_str(text: &str) -> Result<Self, SignatureError> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| {
            SignatureError(format!("a public key is 64 hexadecimal digits, found {text:.80?}"))
        })?;
        Ok(Self(bytes))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Signature {
    /// The public key.
    keyid: String,
    sig: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Envelope {
    payload_type: String,
    payload: String,
    signatures: [Signature; 1],
}

/// DSSE's pre-authentication encoding, which is what is signed.
fn encode_message(payload_type: &str, payload: &[u8]) -> Vec<u8> {
    let header = format!("DSSEv1 {} {payload_type} {} ", payload_type.len(), payload.len());
    [header.as_bytes(), payload].concat()
}

impl Envelope {
    /// Returns the payload and the key that signed it. Whether to trust that key is the caller's
    /// decision.
    pub(crate) fn verify_payload(&self) -> Result<(Vec<u8>, PublicKey), SignatureError> {
        let [Signature { keyid, sig }] = &self.signatures;
        let key: PublicKey = keyid.parse()?;
        let verify = || {
            let (payload, signature) =
                (BASE64_STANDARD.decode(&self.payload).ok()?, BASE64_STANDARD.decode(sig).ok()?);
            let message = encode_message(&self.payload_type, &payload);
            UnparsedPublicKey::new(&ED25519, key.0).verify(&message, &signature).ok()?;
            (self.payload_type == PAYLOAD_TYPE).then_some((payload, key))
        };
        verify().ok_or_else(|| SignatureError(format!("the signature does not match key {key}")))
    }
}

pub struct Signer(Ed25519KeyPair);

impl Signer {
    /// Derives the key from a secret that every node has, so all nodes of a cluster sign alike.
    pub fn from_secret(secret: &[u8]) -> Self {
        let seed = blake3::derive_key("hashfold/receipt-key/1", secret);
        Self(Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed"))
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    pub(crate) fn sign_payload(&self, payload: &[u8]) -> Envelope {
        let sig = BASE64_STANDARD.encode(self.0.sign(&encode_message(PAYLOAD_TYPE, payload)));
        Envelope {
            payload_type: PAYLOAD_TYPE.into(),
            payload: BASE64_STANDARD.encode(payload),
            signatures: [Signature { keyid: self.public_key().to_string(), sig }],
        }
    }
}
