//! Step records converge in any order of merges, and earlier formats still decode.

use hashfold_model::{
    Claim, Cost, Evidence, Failure, Hash, JobId, LatestProducer, Origin, Outcome, StatementId,
    StepRecord, TenantId, Witness,
};
use proptest::{collection::vec, prelude::*};

prop_compose! {
    /// Every domain is small, so that the entries of two records compete.
    fn generate_record()(
        evidence in vec((0..3u32, 0..4u32), 0..4),
        latest_producer in proptest::option::of((0..3u64, 0..4u32)),
        child_count in proptest::option::of(0..3usize),
        claims in vec((0..2u32, 0..4u64), 0..4),
        payers in vec(0..4u8, 0..3),
        origins in vec((0..3u32, 0..3u32, 0..3u8), 0..4),
        witnesses in vec((0..2u32, any::<bool>(), 0..3u32, 0..2u32), 0..5),
        parents in vec(0..5u8, 0..4),
        diagnostic in "[ab]{0,2}",
    ) -> StepRecord {
        let create_evidence = |(status, node)| Evidence {
            outcome: Outcome::Failure(Failure::Exit(status)),
            node,
        };
        let create_origin = |(tenant, precedence, job)| Origin {
            tenant: TenantId(tenant),
            precedence,
            job: JobId([job; 16]),
        };
        let create_witness = |(suspect_count, is_self_contained, executor, outcome_checksum)| {
            Witness { suspect_count, is_self_contained, executor, code: None, outcome_checksum }
        };
        let create_claim = |(tenant, statement)| Claim {
            tenant: TenantId(tenant),
            statement: StatementId(statement),
        };
        let record = StepRecord {
            evidence: evidence.into_iter().map(create_evidence).collect(),
            latest_producer: latest_producer
                .map(|(recorded_at_ms, node)| LatestProducer { recorded_at_ms, node }),
            cost: child_count.map(|count| Cost::new(None, vec![Hash::default(); count])),
            claims: claims.into_iter().map(create_claim).collect(),
            version_1_payers: payers.into_iter().map(|job| JobId([job; 16])).collect(),
            origins: origins.into_iter().map(create_origin).collect(),
            parents: parents.into_iter().map(|parent| Hash([parent; 32])).collect(),
            witnesses: witnesses.into_iter().map(create_witness).collect(),
            diagnostic,
        };
        StepRecord::decode(&encode_record(&record)).unwrap()
    }
}

fn encode_record(record: &StepRecord) -> Vec<u8> {
    let mut bytes = Vec::new();
    record.encode_into(&mut bytes);
    bytes
}

fn merge_records(first: &StepRecord, second: &StepRecord) -> StepRecord {
    let mut merged = first.clone();
    let is_changed = merged.merge(second);
    assert_eq!(is_changed, merged != *first);
    merged
}

proptest! {
    #[test]
    fn merge_is_commutative_associative_and_idempotent(
        a in generate_record(), b in generate_record(), c in generate_record()
    ) {
        let merged = merge_records(&a, &b);
        prop_assert_eq!(encode_record(&merged), encode_record(&merge_records(&b, &a)));
        prop_assert_eq!(merge_records(&merged, &c), merge_records(&a, &merge_records(&b, &c)));
        prop_assert_eq!(&merge_records(&merged, &merged), &merged);
        prop_assert_eq!(&merge_records(&merged, &b), &merged);
        prop_assert_eq!(StepRecord::decode(&encode_record(&merged)).unwrap(), merged);
    }

    #[test]
    fn encoded_merge_equals_decoded_merge_and_hides_no_payment_or_conflict(
        mut stored in generate_record(), other in generate_record(), is_unclaimed: bool
    ) {
        if is_unclaimed {
            stored.claims.clear();
            stored.version_1_payers.clear();
        }
        let claim = Claim { tenant: TenantId(300), statement: StatementId(7) };
        let first_claim = StepRecord { claims: [claim].into(), ..StepRecord::default() };
        let stored_bytes = encode_record(&stored);
        let is_merged = StepRecord::merge_encoded(Some(&stored_bytes), &encode_record(&first_claim));
        prop_assert!(is_merged.is_some() || !is_unclaimed || stored.has_conflict());
        for received in [first_claim, other] {
            let cases = [(None, received.clone()), (Some(&stored_bytes[..]), merge_records(&stored, &received))];
            for (stored_bytes, expected) in cases {
                if let Some(bytes) = StepRecord::merge_encoded(stored_bytes, &encode_record(&received)) {
                    prop_assert_eq!(bytes, encode_record(&expected));
                    prop_assert!(!expected.has_conflict() && expected.version_1_payers.is_empty());
                    prop_assert!(stored_bytes.is_none() || stored.claims.is_empty());
                }
            }
        }
    }
}

#[test]
fn settled_origin_and_its_successor_take_precedence() {
    let create_record = |origin| StepRecord { origins: [origin].into(), ..StepRecord::default() };
    let settled = Origin::new(TenantId(1), JobId([5; 16]), true);
    let mut record = create_record(Origin::new(TenantId(1), JobId([9; 16]), false));
    for origin in [settled, settled.supersede(JobId([1; 16]))] {
        record.merge(&create_record(origin));
        assert_eq!(record.find_origin(TenantId(1)), Some(origin));
    }
}

#[test]
fn latest_producer_is_the_cache_hint() {
    let mut record = StepRecord::default();
    for (now_ms, node) in [(1, 2), (2, 7), (3, 4)] {
        let evidence = Evidence { outcome: Outcome::Failure(Failure::Exit(1)), node };
        let mut newer = StepRecord { evidence: [evidence].into(), ..StepRecord::default() };
        newer.set_recording_time(now_ms);
        record.merge(&newer);
        assert_eq!(record.find_hit(&[]), Some(evidence));
    }
}

#[test]
fn version_1_decodes() {
    let fields: [&[u8]; 9] = [
        &[1],
        // Evidence of exit status 7 on node 3, and the usage.
        &[1, 1, 0, 7, 3, 10, 20, 30, 40],
        &[1, 16],
        &[4; 16],
        &[1, 2, 16],
        &[5; 16],
        &[1, 32],
        &[6; 32],
        b"\x02no",
    ];
    let record = StepRecord::decode(&fields.concat()).unwrap();
    let outcome = Outcome::Failure(Failure::Exit(7));
    assert_eq!(record.find_hit(&[]), Some(Evidence { outcome, node: 3 }));
    assert_eq!(record.find_hit(&[(0, 0)]), None, "any node may have compiled or supplied it");
    assert_eq!(record.version_1_payers, [JobId([4; 16]), JobId([5; 16])]);
    assert_eq!((record.claims.len(), &record.cost), (0, &None));
    assert_eq!(record.origins[..], [Origin::new(TenantId(2), JobId([5; 16]), false)]);
    assert_eq!((&record.parents[..], &record.diagnostic[..]), (&[Hash([6; 32])][..], "no"));
}
