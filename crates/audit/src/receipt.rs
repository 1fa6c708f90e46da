//! Receipts: in-toto statements that a computation has a result.

use crate::{Envelope, PublicKey, SignatureError, Signer};
use hashfold_model::{
    Argument, Handle, Hash, Kind, Limits, Operation, SEMANTICS_VERSION, Thunk, rules,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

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

/// Typed fields refuse a repeated key, of which other tools might read the other value.
#[derive(Serialize, Deserialize)]
struct Statement {
    #[serde(rename = "_type")]
    statement_type: String,
    subject: [Subject; 1],
    #[serde(rename = "predicateType")]
    predicate_type: String,
    predicate: Receipt,
}

#[derive(Serialize, Deserialize)]
struct Subject {
    name: Hash,
    digest: Digest,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
enum Digest {
    Blake3(Hash),
    HashfoldTree(Hash),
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

    fn create_statement(&self) -> Value {
        let digest = match self.result.kind {
            Kind::Blob => Digest::Blake3(self.result.hash),
            _ => Digest::HashfoldTree(self.result.hash),
        };
        json!(Statement {
            statement_type: STATEMENT_TYPE.into(),
            subject: [Subject { name: self.computation, digest }],
            predicate_type: PREDICATE_TYPE.into(),
            predicate: self.clone(),
        })
    }

    pub fn sign(&self, signer: &Signer) -> Envelope {
        signer.sign_payload(self.create_statement().to_string().as_bytes())
    }

    /// Checks the signature, and that the statement says exactly what its receipt does. Returns the
    /// receipt with the key that signed it.
    pub fn from_envelope(envelope: &Envelope) -> Result<(Self, PublicKey), SignatureError> {
        let convert_error = |error| SignatureError(format!("the statement is malformed: {error}"));
        let (payload, key) = envelope.verify_payload()?;
        let found: Map<String, Value> = serde_json::from_slice(&payload).map_err(convert_error)?;
        let predicate_type = found.get("predicateType").unwrap_or(&Value::Null);
        if predicate_type != PREDICATE_TYPE {
            let found = predicate_type.to_string();
            let message = format!("predicateType is {found:.80}, expected {PREDICATE_TYPE:?}");
            return Err(SignatureError(message));
        }
        let Statement { predicate, .. } =
            serde_json::from_slice(&payload).map_err(convert_error)?;
        let expected = predicate.create_statement();
        match found.iter().find(|(name, value)| expected.get(name) != Some(value)) {
            Some((name, _)) => Err(SignatureError(format!(
                "the statement's field {name:.80?} does not match the receipt of {}",
                predicate.computation
            ))),
            None => Ok((predicate, key)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Object;

    #[test]
    fn signed_statement_that_says_more_or_less_than_its_receipt_is_refused() {
        let (signer, value) = (Signer::from_secret(b"secret"), Object::from_blob("42").handle());
        let operation = Operation::SelectRange { offset: 0, length: 2 };
        let thunk = Thunk { operation, arguments: [Argument::Reference(value.hash)].into() };
        let receipt = Receipt::new(&thunk, |_| value, Limits::default(), 0);
        let read = |text: String| Receipt::from_envelope(&signer.sign_payload(text.as_bytes()));
        let statement = receipt.create_statement();
        assert_eq!(read(format!("{statement:#}")).unwrap().0, receipt);

        let other = json!(Object::from_blob("43").handle().hash);
        let edits: [fn(&mut Value, Value); 8] = [
            |statement, other| statement["subject"][0]["digest"]["blake3"] = other,
            |statement, other| statement["subject"][0]["digest"]["sha256"] = other,
            |statement, other| statement["subject"][0]["name"] = other,
            |statement, other| statement["subject"][0]["uri"] = other,
            |statement, _| statement["subject"] = json!([]),
            |statement, other| statement["_type"] = other,
            |statement, other| statement["predicate"]["note"] = other,
            |statement, other| statement["note"] = other,
        ];
        for edit in edits {
            let mut edited = statement.clone();
            edit(&mut edited, other.clone());
            assert!(read(edited.to_string()).is_err(), "{edited}");
        }
        let subject = json!([{"name": receipt.computation, "digest": {"blake3": other}}]);
        let repeated = statement.to_string().replacen('{', &format!("{{\"subject\":{subject},"), 1);
        assert!(read(repeated).is_err());
    }
}
