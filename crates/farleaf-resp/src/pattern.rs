//! The glob patterns of Redis: `*`, `?`, classes such as `[a-z]` and `[^ab]`, and `\` before a literal byte.

use crate::commands::Refusal;

/// Bounds the time of a match, which is at most the product of both lengths.
const MAX_PATTERN_BYTES: usize = 1024;

#[derive(PartialEq)]
enum Token {
    Star,
    Literal(u8),
    /// One bit for each byte that it matches.
    Class([u128; 2]),
}

pub(crate) struct Pattern(Vec<Token>);

impl Pattern {
    pub(crate) fn parse(mut text: &[u8]) -> Result<Self, Refusal> {
        if text.len() > MAX_PATTERN_BYTES {
            return Err(Refusal::Invalid("a pattern has at most 1024 bytes"));
        }
        let mut tokens = Vec::new();
        while let Some(&byte) = text.split_off_first() {
            tokens.push(match byte {
                b'*' => Token::Star,
                b'?' => Token::Class([u128::MAX; 2]),
                b'[' => parse_class(&mut text),
                b'\\' => Token::Literal(*text.split_off_first().unwrap_or(&byte)),
                _ => Token::Literal(byte),
            });
        }
        Ok(Self(tokens))
    }

    /// Returns the bytes with which every match starts.
    pub(crate) fn get_prefix(&self) -> Vec<u8> {
        let get_literal =
            |it: &Token| if let Token::Literal(byte) = *it { Some(byte) } else { None };
        self.0.iter().map_while(get_literal).collect()
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    pub(crate) fn matches(&self, text: &[u8]) -> bool {
        // After a mismatch, only the latest star needs to take another byte.
        let (mut token_index, mut text_index, mut after_star) = (0, 0, None);
        while let Some(&byte) = text.get(text_index) {
            match (self.0.get(token_index), &mut after_star) {
                (Some(Token::Star), _) => after_star = Some((token_index + 1, text_index)),
                (Some(token), _) if token.matches_byte(byte) => text_index += 1,
                (_, Some((next_token, next_text))) => {
                    *next_text += 1;
                    (token_index, text_index) = (*next_token, *next_text);
                    continue;
                }
                (_, None) => return false,
            }
            token_index += 1;
        }
        self.0[token_index..].iter().all(|token| *token == Token::Star)
    }
}

impl Token {
    fn matches_byte(&self, byte: u8) -> bool {
        match *self {
            Self::Star => true,
            Self::Literal(literal) => literal == byte,
            Self::Class(bits) => bits[usize::from(byte / 128)] >> (byte % 128) & 1 == 1,
        }
    }
}

/// Removes a class without its `[` from the start of `text`. As in Valkey, the end of `text` closes it too.
fn parse_class(text: &mut &[u8]) -> Token {
    let is_negated = text.first() == Some(&b'^');
    let (mut bits, mut rest) = ([0_u128; 2], &text[usize::from(is_negated)..]);
    loop {
        let (bounds, length) = match *rest {
            [] | [b']', ..] => break,
            [b'\\', byte, ..] => ([byte, byte], 2),
            [first, b'-', last, ..] => ([first.min(last), first.max(last)], 3),
            [byte, ..] => ([byte, byte], 1),
        };
        (bounds[0]..=bounds[1]).for_each(|it| bits[usize::from(it / 128)] |= 1 << (it % 128));
        rest = &rest[length..];
    }
    *text = rest.get(1..).unwrap_or_default();
    Token::Class(bits.map(|word| if is_negated { !word } else { word }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_prefix_ends_at_the_first_wildcard() {
        for (text, expected) in [("a:*:b", "a:"), (r"a\*b?", "a*b"), ("[a]b", ""), (r"a\", r"a\")] {
            assert_eq!(Pattern::parse(text.as_bytes()).unwrap().get_prefix(), expected.as_bytes());
        }
    }

    #[test]
    fn many_stars_need_no_exponential_time() {
        let pattern = Pattern::parse(("*a".repeat(100) + "b").as_bytes()).unwrap();
        assert!(!pattern.matches(&[b'a'; 256]));
        assert!(pattern.matches(&[&[b'a'; 255][..], b"b"].concat()));
    }
}
