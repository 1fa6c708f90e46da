//! An attempt of a deletion arrives after another was answered `kept`, and after a new upload.

use super::{OWNER, Script, list_root_hashes};
use crate::client::Result;
use crate::dataset::Upload;

const ROUND_COUNT: usize = 8;

impl Script {
    pub(super) async fn run_repeated_deletion(&mut self) -> Result<()> {
        for _ in 0..ROUND_COUNT {
            let files = self.generate_files(3);
            let entries = [files[0].clone(), Upload::from_entries(&files[1..])];
            let directory = [Upload::from_entries(&entries)];
            self.client.upload_objects(OWNER, &directory).await?;
            let (hashes, is_recursive) = (list_root_hashes(&entries), self.random.draw_bool(0.5));
            let deletion = self.client.prepare_deletion(OWNER, hashes, is_recursive).await?;
            self.client.call(|node| deletion.clone().attempt_on(node)).await?;

            let uploads_first = self.random.draw_bool(0.5);
            if uploads_first {
                self.client.upload_objects(OWNER, &entries).await?;
            }
            self.client.delete_objects(OWNER, list_root_hashes(&directory), false).await?;
            if !uploads_first {
                self.client.upload_objects(OWNER, &entries).await?;
            }
            self.client.call(|node| deletion.clone().attempt_on(node)).await?;
        }
        self.check_all_objects().await
    }
}
