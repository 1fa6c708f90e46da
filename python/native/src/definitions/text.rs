//! Appends JSON values to a string, as Python's `json` module writes them.

use std::fmt::Write;

pub fn push_integer(text: &mut String, value: impl itoa::Integer) {
    text.push_str(itoa::Buffer::new().format(value));
}

pub fn push_list<T>(
    text: &mut String,
    items: impl IntoIterator<Item = T>,
    mut push_item: impl FnMut(&mut String, T),
) {
    text.push('[');
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            text.push(',');
        }
        push_item(text, item);
    }
    text.push(']');
}

pub fn push_integers(text: &mut String, values: &[impl itoa::Integer]) {
    push_list(text, values.iter().copied(), push_integer);
}

/// Appends `string` in quotes, with only ASCII characters.
pub fn push_quoted(text: &mut String, string: &str) {
    text.push('"');
    if string.bytes().all(|byte| matches!(byte, b' '..=b'~') && !matches!(byte, b'"' | b'\\')) {
        text.push_str(string);
    } else {
        for unit in string.encode_utf16() {
            match u8::try_from(unit) {
                Ok(byte @ (b'"' | b'\\')) => text.extend(['\\', byte.into()]),
                Ok(byte @ b' '..=b'~') => text.push(byte.into()),
                _ => write!(text, "\\u{unit:04x}").expect("a string accepts all text"),
            }
        }
    }
    text.push('"');
}
