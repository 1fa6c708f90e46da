//! Encrypts each file with AES-256-GCM under its own key, which depends on its name.
//!
//! The salt is a keyed hash of the name and the plaintext. So no key encrypts two plaintexts, and a
//! repeated write has the same bytes.

use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

const SALT_BYTES: usize = 32;

#[derive(Clone)]
pub struct BackupKey {
    salt_key: [u8; 32],
    encryption_key: [u8; 32],
}

fn hash_with_name(key: &[u8; 32], name: &str, bytes: &[u8]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_keyed(key);
    hasher.update(&(name.len() as u64).to_le_bytes()).update(name.as_bytes()).update(bytes);
    hasher.finalize().into()
}

impl BackupKey {
    pub fn from_secret(secret: &[u8]) -> Self {
        Self {
            salt_key: blake3::derive_key("hashfold backup salt 1", secret),
            encryption_key: blake3::derive_key("hashfold backup encryption 1", secret),
        }
    }

    fn derive_file_key(&self, name: &str, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &hash_with_name(&self.encryption_key, name, salt));
        let key = LessSafeKey::new(key.expect("a hash has the length of a key"));
        (key, Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }

    /// The ciphertext, its tag and the salt.
    pub(crate) fn encrypt(&self, name: &str, plaintext: &[u8]) -> Bytes {
        let salt = hash_with_name(&self.salt_key, name, plaintext);
        let (key, nonce) = self.derive_file_key(name, &salt);
        let mut bytes = Vec::with_capacity(plaintext.len() + AES_256_GCM.tag_len() + SALT_BYTES);
        bytes.extend_from_slice(plaintext);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes)
            .expect("a file is smaller than 64 GiB");
        bytes.extend_from_slice(&salt);
        bytes.into()
    }

    /// `None` if `bytes` are damaged, or were written with another key or name.
    pub(crate) fn decrypt(&self, name: &str, mut bytes: Vec<u8>) -> Option<Bytes> {
        let salt = bytes.split_off(bytes.len().checked_sub(SALT_BYTES)?);
        let (key, nonce) = self.derive_file_key(name, &salt);
        let length = key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_key_name_and_bytes_decrypt() {
        let key = BackupKey::from_secret(b"first");
        let bytes = key.encrypt("name", b"plaintext").to_vec();
        assert_eq!(key.decrypt("name", bytes.clone()).unwrap(), "plaintext");
        assert_eq!(key.decrypt("other", bytes.clone()), None);
        assert_eq!(BackupKey::from_secret(b"second").decrypt("name", bytes.clone()), None);
        for index in 0..bytes.len() {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[index] ^= 1;
            assert_eq!(key.decrypt("name", damaged_bytes), None);
            assert_eq!(key.decrypt("name", bytes[..index].to_vec()), None);
        }
    }
}
