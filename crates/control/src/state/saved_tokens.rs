//! Derives the tokens from a log whose entries must not change the table yet.

use super::{State, Transaction};
use crate::entry::{Entry, Payload, flatten_command};
use crate::record::{Record, Records};
use crate::{Command, Token};
use hashfold_model::{Hash, wire};
use hashfold_store::Result;
use std::collections::BTreeMap;
use std::sync::Arc;

struct NoRecords;

impl Records for NoRecords {
    fn read_records(&self, _: &[Hash], _: impl FnMut(usize, Record)) -> Result<()> {
        Ok(())
    }

    fn update_records(
        &self,
        _: &[Hash],
        _: impl FnMut(usize, Option<Record>) -> Option<Record>,
    ) -> Result<()> {
        Ok(())
    }
}

fn affects_tokens(command: &Command) -> bool {
    matches!(
        command,
        Command::CreateTenant { .. }
            | Command::CreateToken { .. }
            | Command::RevokeToken { .. }
            | Command::ExpectToken { .. }
            | Command::ExpectTokenCapacity { .. }
    )
}

impl State {
    /// The tokens after `entries`, which follow this state.
    pub(crate) fn compute_tokens(mut self, entries: &[Entry]) -> Arc<BTreeMap<Hash, Token>> {
        for entry in entries {
            let Ok(Payload::Commands(proposals)) = entry.decode_payload() else { continue };
            let mut transaction = Transaction::new(&mut self, &NoRecords, entry);
            for proposal in proposals {
                let Ok(command) = wire::decode(&proposal.command) else { continue };
                let mut commands = flatten_command(command);
                commands.retain(affects_tokens);
                _ = transaction.apply_command(Command::Batch(commands), proposal.proposer);
            }
        }
        self.tokens
    }
}
