//! Receipts, the bundle format and replay, without a cluster.

use hashfold_audit::{
    Bundle, BundleWriter, Ceilings, Manifest, Receipt, Replay, ReplayError, Signer, list_contents,
    replay_bundle,
};
use hashfold_evaluator::{Evaluator, Objects};
use hashfold_model::{Application, Argument, Graph, GraphBuilder, Limits, Object, Operation};
use hashfold_sandbox::Sandbox;
use proptest::prelude::*;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

static SANDBOX: LazyLock<Arc<Sandbox>> =
    LazyLock::new(|| Arc::new(Sandbox::new(Default::default()).unwrap()));
static SIGNER: LazyLock<Signer> = LazyLock::new(|| Signer::from_secret(b"secret"));

/// A selection from a selection, whose bundle is small.
fn build_selections() -> Graph {
    let mut builder = GraphBuilder::default();
    let text = Argument::Reference(builder.add_literal("0123456789".into()));
    let selection = Operation::SelectRange { offset: 1, length: 5 };
    let inner = builder.add_step(&selection, &[text], Limits::default()).unwrap();
    let selection = Operation::SelectRange { offset: 1, length: 2 };
    builder.add_step(&selection, &[Argument::Shallow(inner)], Limits::default()).unwrap();
    builder.finish().0
}

/// `increment`, applied three times to nothing.
fn build_increments() -> Graph {
    let mut builder = GraphBuilder::default();
    let module =
        builder.add_literal(include_bytes!("../../../procedures/modules/toolbox.wasm")[..].into());
    let mut input = Argument::Object(builder.add_literal("0".into()));
    let application = Application {
        args: vec!["increment".into()],
        paths: vec!["/in/0".into()],
        ..Default::default()
    };
    for _ in 0..3 {
        let edges = [Argument::Object(module), input];
        input = Argument::Strict(
            builder
                .add_step(&Operation::Apply(application.clone()), &edges, Limits::default())
                .unwrap(),
        );
    }
    builder.finish().0
}

/// Exports the last step. `edit_receipt` changes the receipt before it is signed.
fn export_graph(
    graph: &Graph,
    covers_ancestry: bool,
    edit_receipt: impl FnOnce(&mut Receipt),
) -> Vec<u8> {
    let (objects, manifest) = list_records(graph, covers_ancestry, edit_receipt);
    write_bundle(&objects, &manifest)
}

fn write_bundle(objects: &[Object], manifest: &Manifest) -> Vec<u8> {
    let mut writer = BundleWriter::new(Vec::new()).unwrap();
    objects.iter().for_each(|object| writer.write_object(object).unwrap());
    writer.finish(manifest).unwrap()
}

fn list_records(
    graph: &Graph,
    covers_ancestry: bool,
    edit_receipt: impl FnOnce(&mut Receipt),
) -> (Vec<Object>, Manifest) {
    let mut evaluator = Evaluator::new(SANDBOX.clone(), Objects::default(), Default::default());
    let hashes = evaluator.add_graph(graph);
    let thunk = graph.get_thunk(hashes.len() as u32 - 1, &hashes);
    evaluator.evaluate_thunk(thunk.compute_hash());
    let get_value = |hash: &_| evaluator.get_evaluation(hash).unwrap().result.clone().unwrap();
    let mut receipt = Receipt::new(&thunk, get_value, Limits::default(), 0);
    let (mut objects, stored_hashes) = list_contents(graph, &receipt, covers_ancestry);
    objects.extend(
        stored_hashes.iter().map(|hash| evaluator.objects_mut().load_object(hash).unwrap().clone()),
    );
    edit_receipt(&mut receipt);
    (objects, Manifest::Result { receipt: receipt.sign(&SIGNER), covers_ancestry })
}

fn replay(bundle: Bundle) -> Result<Replay, ReplayError> {
    replay_bundle(bundle, Some(SIGNER.public_key()), SANDBOX.clone(), Ceilings::DEFAULT)
}

fn replay_edited(
    covers_ancestry: bool,
    edit_receipt: impl FnOnce(&mut Receipt),
) -> Result<Replay, ReplayError> {
    replay(
        Bundle::read(&export_graph(&build_increments(), covers_ancestry, edit_receipt)[..])
            .unwrap(),
    )
}

#[test]
fn replay_executes_one_step_or_its_ancestry() {
    for (covers_ancestry, expected_count) in [(false, 1), (true, 3)] {
        let replay = replay_edited(covers_ancestry, |_| ()).unwrap();
        assert_eq!(replay.receipt.result, Object::from_blob("3").handle());
        assert_eq!(replay.execution_count, expected_count);
    }
}

#[test]
fn receipt_whose_limits_are_too_low_is_replayed() {
    let limits = Limits { memory_bytes: 1 << 16, fuel: 10, output_bytes: 0 };
    assert_eq!(replay_edited(true, |receipt| receipt.limits = limits).unwrap().execution_count, 3);
}

/// The receipt states that the toolbox prints 42 for `args` under a limit of 1,000 fuel.
fn create_low_fuel_bundle(args: &[&str]) -> Bundle {
    let mut builder = GraphBuilder::default();
    let module =
        builder.add_literal(include_bytes!("../../../procedures/modules/toolbox.wasm")[..].into());
    let args = args.iter().map(|&argument| argument.into()).collect();
    let operation = Operation::Apply(Application { args, ..Default::default() });
    builder.add_step(&operation, &[Argument::Object(module)], Limits::default()).unwrap();
    let (graph, hashes) = builder.finish();
    let (result, limits) = (Object::from_blob("42"), Limits { fuel: 1000, ..Limits::default() });
    let receipt = Receipt::new(&graph.get_thunk(0, &hashes), |_| result.handle(), limits, 0);
    let (mut objects, _) = list_contents(&graph, &receipt, true);
    objects.push(Object::from_blob(graph.literals()[0].clone()));
    objects.dedup_by_key(|object| object.handle());
    let manifest = Manifest::Result { receipt: receipt.sign(&SIGNER), covers_ancestry: true };
    Bundle::read(&write_bundle(&objects, &manifest)[..]).unwrap()
}

#[test]
fn replay_of_a_result_that_is_claimed_for_an_endless_step_ends() {
    let bundle = create_low_fuel_bundle(&["spin", "forever"]);
    let ceilings = Ceilings { fuel: 10_000_000_000, ..Ceilings::DEFAULT };
    let error = replay_bundle(bundle, None, SANDBOX.clone(), ceilings).err();
    assert!(matches!(error, Some(ReplayError::LimitReached(_))), "{error:?}");
}

#[test]
fn receipt_that_states_too_little_fuel_for_a_long_step_is_replayed() {
    let bundle = create_low_fuel_bundle(&["spin", "2000000000", "echo", "42"]);
    assert_eq!(replay(bundle).unwrap().receipt.result, Object::from_blob("42").handle());
}

#[test]
fn signed_but_false_receipt_is_refuted() {
    let other = Object::from_blob("4").handle();
    let error = replay_edited(false, |receipt| receipt.result = other).err().unwrap();
    assert!(
        matches!(error, ReplayError::Mismatch { expected, .. } if expected == other.hash),
        "{error}"
    );
    let edits: [fn(&mut Receipt); 4] = [
        |receipt| receipt.operation["args"][0] = "sum".into(),
        |receipt| receipt.arguments[0].hash = Some(receipt.result.hash),
        |receipt| receipt.resolved_key = receipt.arguments[1].computation.unwrap(),
        |receipt| receipt.result.size += 1,
    ];
    for edit in edits {
        let error = replay_edited(true, edit).err().unwrap();
        assert!(matches!(error, ReplayError::InconsistentReceipt(_)), "{error}");
    }
}

#[test]
fn other_key_changed_statement_and_missing_object_are_errors() {
    let (objects, manifest) = list_records(&build_selections(), true, |_| ());
    let create_bundle =
        |objects: &[_]| Bundle::read(&write_bundle(objects, &manifest)[..]).unwrap();
    let other_key = Signer::from_secret(b"other").public_key();
    let result =
        replay_bundle(create_bundle(&objects), Some(other_key), SANDBOX.clone(), Ceilings::DEFAULT);
    assert!(matches!(result, Err(ReplayError::WrongKey { .. })));

    let mut fields = serde_json::to_value(&manifest).unwrap();
    fields["receipt"]["payload"] = "e30=".into();
    let mut forged = create_bundle(&objects);
    forged.manifest = serde_json::from_value(fields).unwrap();
    assert!(matches!(replay(forged), Err(ReplayError::Signature(_))));

    for index in 0..objects.len() {
        let mut incomplete = objects.clone();
        let expected = incomplete.remove(index).handle().hash;
        assert!(
            matches!(replay(create_bundle(&incomplete)), Err(ReplayError::MissingObject(hash)) if hash == expected)
        );
    }
}

#[test]
fn every_changed_byte_and_every_truncation_is_detected() {
    let bytes = export_graph(&build_selections(), true, |_| ());
    let text_offset = bytes.windows(10).position(|window| window == b"0123456789").unwrap();
    assert!(Bundle::read(&[&bytes[..], &[0]].concat()[..]).is_err());
    for index in 0..bytes.len() {
        assert!(Bundle::read(&bytes[..index]).is_err(), "truncated at {index}");
        for mask in [1, 2, 3, 0x20, 0x80] {
            let mut changed = bytes.clone();
            changed[index] ^= mask;
            let message =
                Bundle::read(&changed[..]).expect_err("the change is detected").to_string();
            if index == text_offset {
                assert!(
                    message.contains(&Object::from_blob("0123456789").handle().hash.to_string())
                );
            }
        }
    }
}

#[test]
fn large_blob_is_verified_when_the_bundle_is_opened_and_when_it_is_read() {
    let mut builder = GraphBuilder::default();
    let bytes: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let expected = Object::from_blob(bytes[2_000_000..2_200_000].to_vec()).handle();
    let blob = Argument::Reference(builder.add_literal(bytes.into()));
    let selection = Operation::SelectRange { offset: 2_000_000, length: 200_000 };
    builder.add_step(&selection, &[blob], Limits::default()).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, export_graph(&builder.finish().0, true, |_| ())).unwrap();
    let open_bundle = || Bundle::open(file.reopen().unwrap());
    assert_eq!(replay(open_bundle().unwrap()).unwrap().receipt.result, expected);

    let bundle = open_bundle().unwrap();
    file.as_file().write_all_at(&[255], 2_100_000).unwrap();
    assert!(matches!(replay(bundle), Err(ReplayError::Read(_))));
    assert!(open_bundle().unwrap_err().to_string().contains("is corrupt"));
}

proptest! {
    #[test]
    fn spliced_bundle_is_rejected_or_gives_the_same_result(
        start in any::<prop::sample::Index>(),
        removed_length in 0..200usize,
        inserted in prop::collection::vec(any::<u8>(), 0..60),
    ) {
        static BYTES: LazyLock<Vec<u8>> = LazyLock::new(|| export_graph(&build_selections(), false, |_| ()));
        let (mut bytes, start) = (BYTES.clone(), start.index(BYTES.len()));
        bytes.splice(start..BYTES.len().min(start + removed_length), inserted);
        let replay = Bundle::read(&bytes[..]).ok().and_then(|bundle| replay(bundle).ok());
        prop_assert!(replay.is_none_or(|replay| replay.receipt.result == Object::from_blob("23").handle()));
    }
}
