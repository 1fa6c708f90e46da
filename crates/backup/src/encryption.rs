//! Encrypts each file with AES-256-GCM under its own key, which depends on its name.
//!
//! The salt is a keyed hash of the name and the plaintext. So no key encrypts two plaintexts, and a
//! repeated write has the same bytes.

use bytes::Bytes;
use hashfold_model::{CHUNK_BYTES, Hash};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

const SALT_BYTES: usize = 32;
const ENCRYPTED_CHUNK_BYTES: usize = CHUNK_BYTES as usize + ring::aead::MAX_TAG_LEN + SALT_BYTES;

#[derive(Clone)]
pub struct BackupKey {
    salt_key: [u8; 32],
    encryption_key: [u8; 32],
    name_key: [u8; 32],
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
            name_key: blake3::derive_key("hashfold backup name 1", secret),
        }
    }

    /// The ID of a large blob's files. It does not reveal whether the bucket has a known blob.
    pub(crate) fn derive_blob_id(&self, hash: Hash) -> u128 {
        let mut id = [0; 16];
        blake3::Hasher::new_keyed(&self.name_key).update(&hash.0).finalize_xof().fill(&mut id);
        u128::from_le_bytes(id)
    }

    /// Encrypts each chunk separately, so that its offset in the file follows from its index.
    pub(crate) fn encrypt_chunks(&self, name: &str, plaintext: &[u8]) -> Bytes {
        let chunks = plaintext.chunks(CHUNK_BYTES as usize).enumerate();
        let chunks = chunks.map(|(index, chunk)| self.encrypt(&format!("{name}#{index}"), chunk));
        Vec::from_iter(chunks).concat().into()
    }

    /// `None` as for [`Self::decrypt`]. It does not notice missing chunks at the end.
    pub(crate) fn decrypt_chunks(&self, name: &str, bytes: &[u8]) -> Option<Bytes> {
        let chunks = bytes.chunks(ENCRYPTED_CHUNK_BYTES).enumerate();
        let chunks =
            chunks.map(|(index, chunk)| self.decrypt(&format!("{name}#{index}"), chunk.to_vec()));
        Some(chunks.collect::<Option<Vec<_>>>()?.concat().into())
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
