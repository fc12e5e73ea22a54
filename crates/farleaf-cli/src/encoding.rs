//! The printed forms of keys and values.
//!
//! Parsing a printed form gives the original bytes. No printed form holds a control character or
//! another invisible one, and no printed key starts with `-`.

use std::ffi::OsStr;
use std::fmt::{self, Display};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::str::FromStr;

use clap::ValueEnum;
use farleaf::Bytes;
use farleaf::keys::{Decode, Encode};

use crate::arguments::UsageError;

/// Introduces a key that is not a tuple of the chosen types.
const RAW_KEY_PREFIX: &[u8] = b"hex:";

/// How bytes are written.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Encoding {
    /// UTF-8, with \xNN for any byte and \\ for a backslash
    Text,
    /// Two hexadecimal digits per byte
    Hex,
}

impl Encoding {
    pub(crate) fn parse_value(self, text: &OsStr) -> Result<Bytes, UsageError> {
        self.parse_bytes(text.as_bytes())
            .map_err(|reason| UsageError(format!("invalid value {text:?}: {reason}")))
    }

    fn parse_bytes(self, text: &[u8]) -> Result<Bytes, String> {
        match self {
            Self::Text => parse_text(text),
            Self::Hex => parse_hex(text),
        }
    }

    pub(crate) fn print_bytes(self, bytes: &[u8], output: &mut Vec<u8>) {
        match self {
            Self::Text => print_text(bytes, &PLAIN_TEXT, output),
            Self::Hex => print_hex(bytes, output),
        }
    }
}

/// How keys are written.
#[derive(Clone, Debug)]
pub(crate) enum KeyFormat {
    Plain(Encoding),
    /// A tuple of `farleaf::keys`, or its leading fields.
    Tuple(Vec<FieldType>),
}

impl FromStr for KeyFormat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim().to_lowercase();
        let Some(names) = text.strip_prefix("tuple:") else {
            return Encoding::from_str(&text, false).map(Self::Plain).map_err(|_| {
                "expected text, hex or a tuple with its types, such as tuple:u16,u64,str".to_owned()
            });
        };
        let types = names.split(',').map(|name| {
            FieldType::from_str(name.trim(), false).map_err(|_| {
                format!("the field type {name:?} is not u8 to u128, i8 to i128, str or hex")
            })
        });
        let types = types.collect::<Result<Vec<_>, _>>()?;
        if types[..types.len() - 1].contains(&FieldType::Hex) {
            return Err("only the last field can have the type hex".to_owned());
        }
        Ok(Self::Tuple(types))
    }
}

impl Display for KeyFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self {
            Self::Plain(encoding) => format!("{encoding:?}"),
            Self::Tuple(types) => {
                let names: Vec<_> = types.iter().map(|it| format!("{it:?}")).collect();
                format!("tuple:{}", names.join(","))
            }
        };
        formatter.write_str(&text.to_lowercase())
    }
}

impl KeyFormat {
    pub(crate) fn parse_key(&self, text: &OsStr) -> Result<Bytes, UsageError> {
        let result = match self {
            Self::Plain(encoding) => encoding.parse_bytes(text.as_bytes()),
            Self::Tuple(types) => parse_tuple(types, text.as_bytes().trim_ascii()),
        };
        result.map_err(|reason| UsageError(format!("invalid key {text:?}: {reason}")))
    }

    /// Returns whether `text` has only the leading fields of a tuple.
    pub(crate) fn is_partial_tuple(&self, text: &OsStr) -> bool {
        matches!(self, Self::Tuple(types)
            if split_fields(text.as_bytes()).is_some_and(|fields| fields.count() < types.len()))
    }

    /// Returns whether `text` is a tuple of which a field is empty.
    pub(crate) fn has_empty_field(&self, text: &OsStr) -> bool {
        let is_empty = |(field, field_type): (&[u8], &FieldType)| match field_type {
            FieldType::Hex => parse_hex(field).is_ok_and(|bytes| bytes.is_empty()),
            _ => field.is_empty(),
        };
        matches!(self, Self::Tuple(types)
            if split_fields(text.as_bytes()).is_some_and(|fields| fields.zip(types).any(is_empty)))
    }

    pub(crate) fn print_key(&self, key: &[u8], output: &mut Vec<u8>) {
        match (self, key) {
            (Self::Plain(Encoding::Text), [b'-', rest @ ..]) => {
                output.extend(escape_byte(b'-'));
                print_text(rest, &PLAIN_TEXT, output);
            }
            (Self::Plain(encoding), _) => encoding.print_bytes(key, output),
            (Self::Tuple(types), _) => {
                let start = output.len();
                if print_tuple(types, key, output).is_none() {
                    output.truncate(start);
                    output.extend_from_slice(RAW_KEY_PREFIX);
                    print_hex(key, output);
                }
            }
        }
    }
}

macro_rules! define_field_types {
    ($($variant:ident $integer:ty),*) => {
        /// The type of a tuple field. `Hex` is the rest of the key, without encoding.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
        pub(crate) enum FieldType {
            $($variant,)*
            Str,
            Hex,
        }

        impl FieldType {
            fn parse_field(self, text: &[u8], key: &mut Bytes) -> Result<(), String> {
                match self {
                    $(Self::$variant => {
                        let text = String::from_utf8_lossy(text);
                        let integer = text.replace('_', "").parse::<$integer>().map_err(|error| {
                            format!("the field {text:?} is no {}: {error}", stringify!($integer))
                        })?;
                        integer.append_to(key);
                    })*
                    Self::Str => parse_text(text)?[..].append_to(key),
                    Self::Hex => key.extend(parse_hex(text)?),
                }
                Ok(())
            }

            fn print_field(self, key: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
                match self {
                    $(Self::$variant => {
                        write!(output, "{}", <$integer>::take_from(key).ok()?).ok()?;
                    })*
                    Self::Str => print_text(&Vec::take_from(key).ok()?, &FIELD_TEXT, output),
                    Self::Hex => print_hex(std::mem::take(key), output),
                }
                Some(())
            }
        }
    };
}

define_field_types!(
    U8 u8, U16 u16, U32 u32, U64 u64, U128 u128, I8 i8, I16 i16, I32 i32, I64 i64, I128 i128
);

/// Returns the trimmed fields of a tuple, or `None` for a key with [`RAW_KEY_PREFIX`].
fn split_fields(text: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    let text = Some(text.trim_ascii()).filter(|text| !text.starts_with(RAW_KEY_PREFIX))?;
    let text = text.strip_prefix(b"(").and_then(|rest| rest.strip_suffix(b")")).unwrap_or(text);
    Some(text.split(|&byte| byte == b',').map(<[u8]>::trim_ascii))
}

fn parse_tuple(types: &[FieldType], text: &[u8]) -> Result<Bytes, String> {
    let Some(fields) = split_fields(text) else {
        return parse_hex(&text[RAW_KEY_PREFIX.len()..]);
    };
    let mut key = Bytes::new();
    for (index, field) in fields.enumerate() {
        let field_type = types.get(index);
        let field_type =
            field_type.ok_or_else(|| format!("--key-format has only {} fields", types.len()))?;
        field_type.parse_field(field, &mut key)?;
    }
    Ok(key)
}

/// Returns `None` unless `key` is a tuple of `types`.
fn print_tuple(types: &[FieldType], mut key: &[u8], output: &mut Vec<u8>) -> Option<()> {
    for (index, field_type) in types.iter().enumerate() {
        output.push(if index == 0 { b'(' } else { b',' });
        field_type.print_field(&mut key, output)?;
    }
    output.push(b')');
    key.is_empty().then_some(())
}

fn parse_hex(text: &[u8]) -> Result<Bytes, String> {
    let text = text.trim_ascii();
    let digits = text.strip_prefix(b"0x").or(text.strip_prefix(b"0X")).unwrap_or(text);
    const_hex::decode(digits).map(Bytes::from_vec).map_err(|error| error.to_string())
}

fn print_hex(bytes: &[u8], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + 2 * bytes.len(), 0);
    const_hex::encode_to_slice(bytes, &mut output[start..]).expect("each byte has two digits");
}

fn parse_text(mut text: &[u8]) -> Result<Bytes, String> {
    const INVALID_ESCAPE: &str = r"a backslash must start \xNN (a byte) or \\ (a backslash)";
    let mut bytes = Bytes::new();
    loop {
        let byte;
        (byte, text) = match text {
            [] => return Ok(bytes),
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', b'x', high, low, rest @ ..] => {
                let decoded = const_hex::decode_to_array::<_, 1>([*high, *low]);
                (decoded.map_err(|_| INVALID_ESCAPE)?[0], rest)
            }
            [b'\\', ..] => return Err(INVALID_ESCAPE.to_owned()),
            [byte, rest @ ..] => (*byte, rest),
        };
        bytes.push(byte);
    }
}

/// The printed form of each byte on its own, padded to four bytes, and its length.
type TextTable = [([u8; 4], usize); 256];

static PLAIN_TEXT: TextTable = create_text_table(b"");
/// A string field also escapes what delimits a tuple.
static FIELD_TEXT: TextTable = create_text_table(b",() ");

const fn create_text_table(mut delimiters: &[u8]) -> TextTable {
    let mut table = [([0; 4], 0); 256];
    let mut index = 0;
    while index < table.len() {
        table[index] = match index as u8 {
            b'\\' => ([b'\\'; 4], 2),
            byte @ b' '..=b'~' => ([byte; 4], 1),
            byte => (escape_byte(byte), 4),
        };
        index += 1;
    }
    while let [byte, rest @ ..] = delimiters {
        table[*byte as usize] = (escape_byte(*byte), 4);
        delimiters = rest;
    }
    table
}

const fn escape_byte(byte: u8) -> [u8; 4] {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    [b'\\', b'x', DIGITS[byte as usize >> 4], DIGITS[byte as usize & 15]]
}

/// Binary data makes a branch per byte unpredictable, so each byte takes the same steps.
fn print_text(mut bytes: &[u8], table: &TextTable, output: &mut Vec<u8>) {
    while let [byte, rest @ ..] = bytes {
        let may_start_character = (*byte >= 0xc2) & (rest.first().unwrap_or(&0) >> 6 == 0b10);
        if may_start_character && let Some(encoded) = find_printable_character(bytes) {
            output.extend_from_slice(encoded);
            bytes = &bytes[encoded.len()..];
        } else {
            let (text, length) = &table[usize::from(*byte)];
            output.extend_from_slice(text);
            output.truncate(output.len() - text.len() + length);
            bytes = rest;
        }
    }
}

/// Returns the multi-byte character at the start of `bytes`, if it is valid and visible.
fn find_printable_character(bytes: &[u8]) -> Option<&[u8]> {
    let encoded = bytes.get(..bytes[0].leading_ones() as usize)?;
    let character = str::from_utf8(encoded).ok()?.chars().next()?;
    // `escape_debug` expands every character that is not printable on its own. The Hangul fillers
    // are the only default-ignorable code points that it takes for letters.
    let is_filler = matches!(character, '\u{115f}' | '\u{1160}' | '\u{3164}' | '\u{ffa0}');
    (character.escape_debug().len() == 1 && !is_filler).then_some(encoded)
}

#[cfg(test)]
mod tests {
    use farleaf::keys;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn print_key(format: &str, key: &[u8]) -> String {
        let mut output = Vec::new();
        format.parse::<KeyFormat>().unwrap().print_key(key, &mut output);
        String::from_utf8(output).unwrap()
    }

    fn parse_key(format: &str, text: &str) -> Result<Bytes, UsageError> {
        format.parse::<KeyFormat>().unwrap().parse_key(text.as_ref())
    }

    #[test]
    fn text_escapes_invisible_characters_only() {
        let key = "-é\u{1b}[2J\u{9b}\u{202e}\t\\ \"包\"".as_bytes();
        assert_eq!(print_key("text", key), r#"\x2dé\x1b[2J\xc2\x9b\xe2\x80\xae\x09\\ "包""#);
    }

    #[test]
    fn tuples_have_the_bytes_of_the_keys_module() {
        let key = keys::encode(&(7_u16, -1000_i64, "a,b"));
        assert_eq!(print_key("tuple:u16,i64,str", &key), r"(7,-1000,a\x2cb)");
        assert_eq!(parse_key("Tuple:U16, I64, Str", r" 7, -1_000, a\x2Cb ").unwrap(), key);
        assert_eq!(parse_key("tuple:u16,i64,str", "(7)").unwrap(), keys::encode(&7_u16));
        assert_eq!(print_key("tuple:u16,i64,str", &[0, 7, 1]), "hex:000701");
    }

    #[test]
    fn invalid_keys_name_the_cause() {
        for (format, text, expected) in [
            ("text", r"C:\new", "backslash"),
            ("text", r"\x4", "backslash"),
            ("hex", "abc", "odd"),
            ("tuple:u8", "256", "is no u8"),
            ("tuple:u8", "1,2", "only 1 fields"),
        ] {
            let message = parse_key(format, text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        prop_oneof![
            any::<Vec<u8>>(),
            any::<String>().prop_map(String::into_bytes),
            (r"(hex:|[-(), \\x0a\t])*", any::<i8>()).prop_map(|key| keys::encode(&key).to_vec()),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn printed_keys_are_safe_and_can_be_pasted_back(key in generate_key()) {
            for format in ["text", "hex", "tuple:str,i8", "tuple:str,hex", "tuple:i8,u64,hex"] {
                prop_assert_eq!(format.parse::<KeyFormat>().unwrap().to_string(), format);
                let text = print_key(format, &key);
                prop_assert!(!text.starts_with('-') && !text.contains(char::is_control), "{text}");
                prop_assert_eq!(&parse_key(format, &text).unwrap()[..], &key[..]);
            }
        }
    }
}
