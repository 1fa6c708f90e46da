//! Receipts: in-toto statements that a computation has a result.

use crate::{Envelope, PublicKey, SignatureError, Signer};
use hashfold_model::{
    Argument, Handle, Hash, Kind, Limits, Operation, SEMANTICS_VERSION, Thunk, rules,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const STATEMENT_TYPE: &str = "https://in-toto.io/Statement/v1";
const PREDICATE_TYPE: &str = "urn:hashfold:receipt:1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptArgument {
    /// `procedure`, a mount path, `source` for a selection, or the name in a collection.
    pub name: String,
    /// The step that yields the argument, unless it is a stored object.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub computation: Option<Hash>,
    /// The object, unless the argument is an unevaluated thunk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<Hash>,
}

/// The statement's predicate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub computation: Hash,
    pub resolved_key: Hash,
    pub result: Handle,
    pub semantics_version: u8,
    /// For readers. `computation` covers the same fields.
    pub operation: Value,
    pub arguments: Vec<ReceiptArgument>,
    /// The largest of the step and its ancestors. A replay starts with them, and may raise them.
    pub limits: Limits,
    /// Milliseconds since the Unix epoch.
    pub issued_at_ms: u64,
}

#[derive(Deserialize)]
struct Statement {
    #[serde(rename = "predicateType")]
    predicate_type: String,
    predicate: Value,
}

/// As in [`ReceiptArgument::name`].
pub(crate) fn get_argument_name(operation: &Operation, index: usize) -> &str {
    match (operation, index.checked_sub(1)) {
        (Operation::Apply(_), None) => "procedure",
        (Operation::Apply(application), Some(index)) => &application.paths[index],
        (Operation::Collect(names), _) => &names[index],
        (
            Operation::SelectPath(_)
            | Operation::SelectRange { .. }
            | Operation::SaltedSelect { .. },
            _,
        ) => "source",
    }
}

pub(crate) fn describe_operation(operation: &Operation) -> Value {
    match operation {
        Operation::Apply(application) => json!({
            "type": "application",
            "args": application.args,
            "env": Value::from_iter(application.env.iter().cloned()),
            "salt": application.salt,
            "result": application.result,
        }),
        Operation::SelectPath(path) => json!({"type": "selection", "path": path}),
        Operation::SelectRange { offset, length } => {
            json!({"type": "selection", "offset": offset, "length": length})
        }
        Operation::SaltedSelect { selector, salt } => {
            let unsalted = Operation::from_selector(selector.clone(), String::new());
            let mut description = describe_operation(&unsalted);
            description["salt"] = json!(salt);
            description
        }
        Operation::Collect(_) => json!({"type": "collection"}),
    }
}

/// `thunk` with the objects of `arguments` in place of its demands.
pub(crate) fn resolve_thunk(thunk: &Thunk, arguments: &[ReceiptArgument]) -> Thunk {
    let resolve_argument = |(argument, described): (&Argument, &ReceiptArgument)| {
        let value = argument.get_demand().and(described.hash);
        rules::resolve_argument(*argument, value.unwrap_or(argument.get_target()))
    };
    let arguments = thunk.arguments.iter().zip(arguments).map(resolve_argument).collect();
    Thunk { operation: thunk.operation.clone(), arguments }
}

impl Receipt {
    /// `get_value` returns the value of `thunk`, and of each thunk that it demands.
    pub fn new(
        thunk: &Thunk,
        get_value: impl Fn(&Hash) -> Handle,
        limits: Limits,
        issued_at_ms: u64,
    ) -> Self {
        let describe_argument = |(index, argument): (usize, &Argument)| ReceiptArgument {
            name: get_argument_name(&thunk.operation, index).into(),
            computation: argument.is_thunk().then(|| argument.get_target()),
            hash: match argument {
                Argument::Object(hash) | Argument::Reference(hash) => Some(*hash),
                Argument::Strict(hash) | Argument::Shallow(hash) => Some(get_value(hash).hash),
                Argument::Lazy(_) => None,
            },
        };
        let arguments: Vec<_> = thunk.arguments.iter().enumerate().map(describe_argument).collect();
        let computation = thunk.compute_hash();
        Self {
            computation,
            resolved_key: resolve_thunk(thunk, &arguments).compute_hash(),
            result: get_value(&computation),
            semantics_version: SEMANTICS_VERSION,
            operation: describe_operation(&thunk.operation),
            arguments,
            limits,
            issued_at_ms,
        }
    }

    pub fn sign(&self, signer: &Signer) -> Envelope {
        let algorithm = if self.result.kind == Kind::Blob { "blake3" } else { "hashfoldTree" };
        let statement = json!({
            "_type": STATEMENT_TYPE,
            "subject": [{"name": self.computation, "digest": {algorithm: self.result.hash}}],
            "predicateType": PREDICATE_TYPE,
            "predicate": self,
        });
        signer.sign_payload(statement.to_string().as_bytes())
    }

    /// Checks the signature, and returns the receipt with the key that signed it.
    pub fn from_envelope(envelope: &Envelope) -> Result<(Self, PublicKey), SignatureError> {
        let convert_error = |error| SignatureError(format!("the statement is malformed: {error}"));
        let (payload, key) = envelope.verify_payload()?;
        let Statement { predicate_type, predicate } =
            serde_json::from_slice(&payload).map_err(convert_error)?;
        if predicate_type != PREDICATE_TYPE {
            let message =
                format!("predicateType is {predicate_type:.80?}, expected {PREDICATE_TYPE:?}");
            return Err(SignatureError(message));
        }
        Ok((serde_json::from_value(predicate).map_err(convert_error)?, key))
    }
}
