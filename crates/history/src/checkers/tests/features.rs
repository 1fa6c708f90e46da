//! The same for monthly limits, refs, shares, comparisons, protections and priorities.

use super::*;
use hashfold_client::api::RefRecord;
use hashfold_model::{Kind, Priority};

/// The violated promises after `events` follow the correct history.
fn list_violated_after(mut history: History, events: Vec<(Request, Reply)>) -> Vec<Promise> {
    events.into_iter().for_each(|(request, reply)| add_event(&mut history, request, reply));
    list_violated(&history)
}

fn create_bills(price: u64) -> (Request, Reply) {
    let (state, waived) = (JobState::Succeeded, Default::default());
    let bill = JobBill { job: JOB, state, execution_count: 1, price, waived };
    (Request::ListUsage, Reply::Jobs(vec![bill]))
}

#[test]
fn a_monthly_limit_bounds_the_bills_and_refuses_only_new_work_beyond_it() {
    let refuse = |request| (request, Reply::OverQuota(String::new()));
    let submit = |job| Request::Submit(job, Milestone::Finished);
    let raise = |reply| (Request::SetMonthlyLimit(Some(30)), reply);
    let cases = [
        (vec![create_bills(20)], true),
        (vec![create_bills(21)], false),
        (vec![raise(Reply::Indefinite(String::new())), create_bills(30)], true),
        (vec![create_bills(30), raise(Reply::LimitChanged)], false),
        (vec![refuse(submit(REPEATED_JOB)), create_bills(16)], true),
        (vec![refuse(submit(REPEATED_JOB)), create_bills(15)], false),
        (vec![raise(Reply::LimitChanged), refuse(submit(REPEATED_JOB)), create_bills(16)], false),
        (vec![refuse(submit(JOB)), create_bills(20)], false),
        (vec![refuse(Request::Verify(STEP)), create_bills(20)], false),
    ];
    for (events, is_valid) in cases {
        let mut history = create_history(RESULT);
        history.jobs.get_mut(&REPEATED_JOB).unwrap().budget = Some(5);
        add_event(&mut history, Request::SetMonthlyLimit(Some(20)), Reply::LimitChanged);
        let expected = (!is_valid).then_some(Promise::MonthlyLimit);
        assert_eq!(list_violated_after(history, events.clone()), expected.as_slice(), "{events:?}");
    }
    let events = vec![refuse(submit(REPEATED_JOB))];
    assert_eq!(list_violated_after(create_history(RESULT), events), [Promise::MonthlyLimit]);
}

#[test]
fn a_conditional_update_skips_only_deleted_versions_which_stay_absent() {
    let create_reply = |version| {
        let (name, kind) = ("name".into(), Kind::Blob);
        Reply::Refs(vec![RefRecord { name, version, hash: INPUT, kind, size: 1, created_at_ms: 0 }])
    };
    let create_request = |request_id, if_version| Request::SetRef {
        name: "name".into(),
        hash: INPUT,
        request_id,
        if_version,
    };
    let set = |version, if_version| (create_request(version, if_version), create_reply(version));
    let delete = (Request::DeleteRef(("name".into(), 1)), create_reply(1));
    let get = (Request::GetRef(("name".into(), 1)), create_reply(1));
    let conflict = Reply::Conflict(String::new());
    let cases: [(_, &[Promise]); _] = [
        (vec![set(2, Some(1)), get.clone()], &[]),
        (vec![set(2, Some(0))], &[Promise::Refs]),
        (vec![delete.clone(), set(2, Some(0))], &[]),
        (vec![delete, get], &[Promise::Refs]),
        (vec![(create_request(2, Some(0)), conflict.clone())], &[]),
        (vec![(create_request(2, None), conflict)], &[Promise::ErrorCodes]),
    ];
    for (events, expected) in cases {
        let events = [vec![set(1, None)], events].concat();
        assert_eq!(
            list_violated_after(create_history(RESULT), events.clone()),
            expected,
            "{events:?}"
        );
    }
}

#[test]
fn a_share_is_readable_exactly_until_its_expiry() {
    let (found, absent) = (Reply::Object(RESULT), Reply::Absent(String::new()));
    let cases = [
        (500, &found, true),
        (500, &absent, false),
        (1000, &found, true),
        (1000, &absent, true),
        (1500, &found, false),
        (1500, &absent, true),
    ];
    for (time_ms, reply, is_valid) in cases {
        let mut history = create_history(RESULT);
        add_event(
            &mut history,
            Request::Share { job: JOB, expire_after_ms: Some(1000) },
            Reply::ShareChanged,
        );
        add_event(&mut history, Request::GetShared(RESULT), reply.clone());
        let read = history.events.last_mut().unwrap();
        (read.start_us, read.end_us) = (1000 * time_ms, 1000 * time_ms);
        let expected = (!is_valid).then_some(Promise::Shares);
        assert_eq!(list_violated(&history), expected.as_slice(), "{reply:?} at {time_ms} ms");
    }
}

#[test]
fn a_comparison_lists_every_output_with_its_change() {
    use OutputChange::{Changed, Equal, Removed};
    let mut history = create_history(RESULT);
    for (job, names) in [(JOB, &["both", "first"][..]), (REPEATED_JOB, &["both"])] {
        history.jobs.get_mut(&job).unwrap().output_names =
            names.iter().map(|name| (name.to_string(), STEP)).collect();
    }
    let create_reply = |changes: &[OutputChange]| {
        Reply::Comparison(
            ["both".into(), "first".into()].into_iter().zip(changes.to_vec()).collect(),
        )
    };
    let cases = [
        (create_reply(&[Equal, Removed]), true),
        (create_reply(&[Changed, Removed]), false),
        (create_reply(&[Equal]), false),
        (Reply::Absent(String::new()), false),
    ];
    for (reply, is_valid) in cases {
        let events = vec![(Request::Compare(JOB, REPEATED_JOB), reply.clone())];
        let expected = (!is_valid).then_some(Promise::Comparison);
        assert_eq!(list_violated_after(history.clone(), events), expected.as_slice(), "{reply:?}");
    }
}

#[test]
fn a_protected_upload_must_be_read_after_the_loss_of_a_minority() {
    for (reply, expected) in
        [(Reply::Stored, Some(Promise::Durability)), (Reply::Indefinite(String::new()), None)]
    {
        let mut history = History::default();
        add_event(&mut history, Request::Put(vec![INPUT]), Reply::Stored);
        add_event(&mut history, Request::Protect(vec![INPUT]), reply);
        add_event(&mut history, Request::Get(INPUT), Reply::Indefinite(String::new()));
        let scope = AuditScope::AcceptedJobs;
        history.audits.push(Audit { scope, is_under_load: false, start_us: 20, end_us: 30 });
        assert_eq!(list_violated(&history), expected.as_slice());
    }
}

#[test]
fn a_job_keeps_its_priority() {
    let mut history = create_history(RESULT);
    history.jobs.get_mut(&JOB).unwrap().priority = Priority::High;
    assert_eq!(list_violated(&history), [Promise::JobConsistency]);
}
