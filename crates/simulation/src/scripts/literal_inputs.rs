//! A literal of one graph reappears in the next as a hash, before and after it is uploaded.

use super::{OTHER_TENANT, OWNER, Script};
use crate::checker::QueryKind;
use crate::client::{Result, UNKNOWN_INPUT_PREFIX};
use crate::workload::Workload;
use hashfold_node::JobOptions;
use std::sync::Arc;

const ROUND_COUNT: usize = 8;

impl Script {
    pub(super) async fn run_literal_inputs(&mut self) -> Result<()> {
        for _ in 0..ROUND_COUNT {
            let files = self.generate_files(2);
            let [with_literal, with_hash] = [true, false].map(|is_literal| {
                Arc::new(Workload::create_chain(&files[0], &files[1], is_literal))
            });
            let graph = with_literal.graph.clone();
            let first = self.client.upload_and_submit_job(OWNER, &with_literal, graph).await?;
            self.client.wait_for_outputs(&first).await?;
            if self.random.draw_bool(0.5) {
                self.client.upload_objects(OTHER_TENANT, &files[1..]).await?;
            }

            let (graph, options) = (with_hash.graph.clone(), JobOptions::default());
            match self.client.submit_job(OWNER, with_hash.clone(), graph.clone(), options).await {
                Ok(job) => return Err(format!("job {} starts without its input", job.id)),
                Err(error) if error.starts_with(UNKNOWN_INPUT_PREFIX) => {}
                Err(error) => return Err(error),
            }
            let second = self.client.upload_and_submit_job(OWNER, &with_hash, graph).await?;
            let computation = self.client.wait_for_outputs(&second).await?[0].computation;
            self.client.release_job(OWNER, first.id).await?;
            let answer = self.client.query_step(OWNER, computation, QueryKind::Verify).await?;
            answer.get_result().ok_or(format!("the second job is not verifiable: {answer:?}"))?;
        }
        self.check_all_objects().await
    }
}
