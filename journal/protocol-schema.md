# Tying the protocol version to the messages

## Problem

`84dff27` and `ca8a570d` both announce protocol 8, although their messages differ. An upgraded node joined the earlier ones, and then could not decode.
Only a comment asked for a new version.

## Options

None but the last was built.

| option | verdict |
| --- | --- |
| Golden bytes for each message | Someone must remember each new method and variant. |
| Trace each type's `Deserialize` when its handler is registered | It misses the values that a message embeds as bytes, such as log commands, and needs a sample for each type that validates its input. |
| Derive a schema for each type | It changes hundreds of types, and misses the embedded values too. |
| Parse the source, and hash each RPC and each serialized type | Chosen. It needs no production code, and a new crate or method is covered without a list. |

## Limits

The snapshot covers more than the messages, such as the HTTP API's types and the names of fields. After a release, a change of those needs a new version too.
That costs nothing, since nodes of different releases never run together. It misses layouts that are written without Serde, an import that switches between
two types of one name, and the types of libraries.
