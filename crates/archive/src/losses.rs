//! Finds out what packs still hold after a loss of disks, or after a restore from too few copies.

use crate::manifest::{ShortHash, shorten_hash};
use crate::{ArchiveError, Result, state::State};
use hashfold_model::{Coverage, Hash, Map, NodeIndex, Position, Set};

fn get_position(hash: &ShortHash) -> Position {
    let mut padded = Hash::default();
    padded.0[..hash.len()].copy_from_slice(hash);
    padded.get_prefix()
}

impl State {
    /// Whether every member has answered, and no encoding of `pack` has enough fragments. A member that
    /// a restore has left without a machine counts as a lost disk.
    pub async fn is_pack_lost(&self, pack: Hash) -> bool {
        let (view, pages) = (self.get_view(), self.list_encodings(pack).await);
        let answering_nodes = Set::from_iter(pages.iter().map(|(node, _)| *node));
        let mut members = view.members().iter().filter(|member| !member.address.is_empty());
        if !members.all(|member| answering_nodes.contains(&member.index)) {
            return false;
        }
        let mut encodings = Map::<Hash, Map<usize, NodeIndex>>::default();
        for (node, page) in pages {
            for (name, index, _) in page.fragments {
                encodings.entry(name).or_default().insert(index, node);
            }
        }
        for (name, holders) in encodings {
            let Some(&holder) = holders.values().min() else { continue };
            let layout = self.read_layout(holder, name).await;
            if !layout.is_ok_and(|layout| holders.len() < layout.data_count) {
                return false;
            }
        }
        self.replication.is_view_current(&view).await
    }

    /// A manifest has only the start of each hash, so this decodes the packs.
    pub async fn list_covered_objects(
        &self,
        coverages: &[Coverage],
        is_selected: &(dyn Fn(Position) -> bool + Sync),
    ) -> Result<Vec<Hash>> {
        let mut hashes = Map::<ShortHash, Hash>::default();
        for coverage in coverages {
            let Coverage::Packs { manifest, .. } = coverage else { continue };
            let listings = match self.read_listings(manifest).await {
                Err(ArchiveError::Lost) => continue,
                result => result?,
            };
            for listing in listings.iter() {
                let listed = listing.objects.iter().map(|(hash, _)| *hash);
                let unknown =
                    listed.filter(|h| is_selected(get_position(h)) && !hashes.contains_key(h));
                let unknown = Set::from_iter(unknown);
                if unknown.is_empty() {
                    continue;
                }
                let pieces = match self.read_pieces(listing.packs[0]).await {
                    Err(ArchiveError::Lost) => continue,
                    result => result?,
                };
                let found = pieces.iter().map(|p| (shorten_hash(&p.handle.hash), p.handle.hash));
                hashes.extend(found.filter(|(short_hash, _)| unknown.contains(short_hash)));
            }
        }
        Ok(hashes.into_values().collect())
    }

    pub async fn find_undecodable_objects(
        &self,
        coverage: &Coverage,
        hashes: &[Hash],
    ) -> Set<Hash> {
        let groups = match self.group_listed_objects(coverage, hashes).await {
            Ok(groups) => groups,
            Err(ArchiveError::Lost) => return hashes.iter().copied().collect(),
            Err(_) => return Set::default(),
        };
        let mut undecodable_hashes = Set::default();
        for group in groups {
            for pack in group.packs {
                if self.is_pack_lost(pack).await {
                    undecodable_hashes.extend(group.objects.into_keys());
                    break;
                }
            }
        }
        undecodable_hashes
    }
}
