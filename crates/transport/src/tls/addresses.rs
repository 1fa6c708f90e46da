//! Chooses the address of a peer, and keeps a replaced or moved disk from taking its successor's index.

use super::handshake::Hello;
use crate::FencingToken;

#[derive(Default)]
pub(super) struct Addresses {
    /// From the options, or from the peer itself.
    announced: String,
    /// From the control log. Empty for a node that was never a member.
    stored: String,
    uses_stored: bool,
    /// The highest that is known at the peer's index.
    pub token: Option<FencingToken>,
}

impl Addresses {
    pub fn get_address(&self) -> &str {
        if self.uses_stored { &self.stored } else { &self.announced }
    }

    pub fn find_announced(&self) -> Option<String> {
        (!self.announced.is_empty()).then(|| self.announced.clone())
    }

    pub fn set_announced(&mut self, address: String) {
        (self.announced, self.uses_stored) = (address, false);
    }

    /// Returns whether the disk replaces a known one.
    pub fn set_member(&mut self, token: FencingToken, address: String) -> bool {
        // A replay of the log passes through earlier tokens.
        if Some(token) < self.token {
            return false;
        }
        self.stored = address;
        let is_replacement = self.raise_token(Some(token));
        self.uses_stored |= is_replacement || self.announced.is_empty();
        is_replacement
    }

    /// Returns whether `token` replaces a known one.
    pub fn raise_token(&mut self, token: Option<FencingToken>) -> bool {
        let is_replacement = self.token.is_some() && token > self.token;
        self.token = self.token.max(token);
        is_replacement
    }

    /// After a failed attempt to connect. Either address may be the outdated one.
    pub fn switch_address(&mut self) {
        if !self.announced.is_empty() && !self.stored.is_empty() {
            self.uses_stored = !self.uses_stored;
        }
    }

    /// Whether the process may receive the packets for its index. At the member's own address, an
    /// empty or outdated disk must hear from the cluster in order to join again.
    pub fn is_current(&self, hello: &Hello) -> bool {
        hello.token >= self.token || hello.address == self.stored
    }
}
