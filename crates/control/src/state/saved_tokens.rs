//! Derives the tokens and the backup's settings from a log whose entries must not change the table yet.

use super::{State, Transaction};
use crate::entry::{Entry, Payload, flatten_command};
use crate::record::{Record, Records};
use crate::{BackupSettings, Command, Token};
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
    pub(crate) fn compute_tokens(self, entries: &[Entry]) -> Arc<BTreeMap<Hash, Token>> {
        self.apply_selected_commands(entries, affects_tokens).tokens
    }

    pub(crate) fn is_operator_token_after(&self, entries: &[Entry], hash: Hash) -> bool {
        self.clone().apply_selected_commands(entries, affects_tokens).is_operator_token(hash)
    }

    pub(crate) fn compute_backup_settings(self, entries: &[Entry]) -> Option<BackupSettings> {
        let is_selected = |command: &Command| matches!(command, Command::SetBackup { .. });
        self.apply_selected_commands(entries, is_selected).backup.settings.clone()
    }

    fn apply_selected_commands(
        mut self,
        entries: &[Entry],
        is_selected: fn(&Command) -> bool,
    ) -> Self {
        for entry in entries {
            let Ok(Payload::Commands(proposals)) = entry.decode_payload() else { continue };
            let mut transaction = Transaction::new(&mut self, &NoRecords, entry);
            for proposal in proposals {
                let Ok(command) = wire::decode(&proposal.command) else { continue };
                let mut commands = flatten_command(command);
                commands.retain(is_selected);
                _ = transaction.apply_command(Command::Batch(commands), proposal.proposer);
            }
        }
        self
    }
}
