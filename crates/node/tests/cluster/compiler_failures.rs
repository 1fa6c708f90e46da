//! A compiler that fails on a valid module.

use crate::harness::{Cluster, ENGINE, create_step, get_error};
use hashfold_model::{Abort, Engine, Execution, Handle, Hash, Host, Request, Usage};
use std::sync::Arc;

struct FailingCompiler;

impl Engine for FailingCompiler {
    fn is_prepared(&self, _: &Hash) -> bool {
        true
    }

    fn prepare(&self, _: &Handle, _: &mut dyn Host) -> Result<(), Abort> {
        Ok(())
    }

    fn execute(&self, _: &Request<'_>, _: &mut dyn Host) -> Execution {
        let result = Err(Abort::CompilerFailure("injected error".into()));
        Execution { result, usage: Usage::default(), diagnostic: String::new() }
    }

    fn cancel(&self, _: u64) {}

    fn get_description(&self) -> String {
        "failing compiler".into()
    }
}

#[tokio::test(start_paused = true)]
async fn step_fails_only_if_the_compiler_fails_on_three_nodes_or_on_all() {
    for (node_count, failing_count) in [(1, 1), (2, 2), (5, 5), (2, 1), (5, 2)] {
        let create_engine = |index| -> Arc<dyn Engine> {
            if index < failing_count { Arc::new(FailingCompiler) } else { ENGINE.clone() }
        };
        let engines = (0..node_count).map(create_engine).collect();
        let mut cluster = Cluster::start_with_engines(engines).await;
        let mut lines = vec![cluster.upload_module("toolbox").await];
        for index in 0..20 {
            let command = format!("echo {index}");
            lines.push(create_step(&format!("step-{index}"), "toolbox", &command, &[]));
        }
        let report = cluster.run_lines(&lines).await;
        if failing_count < node_count {
            cluster.assert_answers(&lines, &report);
            continue;
        }
        for index in 0..20 {
            assert!(get_error(&report, index).contains("injected error"), "{report:?}");
        }
        assert_eq!(report.status.totals.price, 0);
        assert!(cluster.sum_loads(|load| load.execution_count) <= 20 * 3);
    }
}
