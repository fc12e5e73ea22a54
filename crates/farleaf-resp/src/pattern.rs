//! The glob patterns of Redis: `*`, `?`, classes such as `[a-z]` and `[^ab]`, and `\` before a literal byte.

use std::array;
use std::cell::OnceCell;

use farleaf::MAX_KEY_BYTES;

use crate::commands::Refusal;

const MAX_PATTERN_BYTES: usize = 1024;

#[derive(PartialEq)]
enum Token {
    Star,
    Literal(u8),
    /// One bit for each byte that it matches.
    Class([u128; 2]),
}

/// A set of states. In state `n`, the first `n` tokens other than stars have matched.
type States = [u64; MAX_KEY_BYTES / 64 + 1];

/// The transitions of all states, which a match follows at once (the Shift-And algorithm).
struct Automaton {
    /// By byte, the states that it leads to their successors.
    advancing: [States; 256],
    /// The states at a star, which any byte keeps.
    looping: States,
}

pub(crate) struct Pattern {
    tokens: Vec<Token>,
    /// The number of tokens other than stars.
    min_length: usize,
    /// It is built for the first text of at least `min_length` bytes.
    automaton: OnceCell<Box<Automaton>>,
}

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
        let min_length = tokens.iter().filter(|token| **token != Token::Star).count();
        Ok(Self { tokens, min_length, automaton: OnceCell::new() })
    }

    /// Returns the bytes with which every match starts.
    pub(crate) fn get_prefix(&self) -> Vec<u8> {
        let get_literal =
            |it: &Token| if let Token::Literal(byte) = *it { Some(byte) } else { None };
        self.tokens.iter().map_while(get_literal).collect()
    }

    pub(crate) fn get_used_bytes(&self) -> usize {
        size_of_val(&self.tokens[..]) + size_of::<Automaton>()
    }

    /// Returns whether the pattern matches `text`, which is not longer than a key. It takes constant time per byte.
    pub(crate) fn matches(&self, text: &[u8]) -> bool {
        assert!(text.len() <= MAX_KEY_BYTES, "text has {} bytes", text.len());
        if text.len() < self.min_length {
            return false;
        }
        let Automaton { advancing, looping } =
            &**self.automaton.get_or_init(|| self.build_automaton());
        let is_final =
            |states: &States| states[self.min_length / 64] >> (self.min_length % 64) & 1 == 1;
        let (mut states, ends_with_star): (States, _) =
            (array::from_fn(|it| (it == 0).into()), is_final(looping));
        for &byte in text {
            if states == States::default() || (ends_with_star && is_final(&states)) {
                break;
            }
            let mut carry = 0;
            for (index, word) in states.iter_mut().enumerate() {
                let advanced = *word & advancing[usize::from(byte)][index];
                *word = advanced << 1 | carry | *word & looping[index];
                carry = advanced >> 63;
            }
        }
        is_final(&states)
    }

    fn build_automaton(&self) -> Box<Automaton> {
        let mut automaton =
            Box::new(Automaton { advancing: [States::default(); 256], looping: States::default() });
        let mut state = 0;
        for token in &self.tokens {
            let (index, bit) = (state / 64, 1 << (state % 64));
            match *token {
                Token::Star => automaton.looping[index] |= bit,
                Token::Literal(byte) => automaton.advancing[usize::from(byte)][index] |= bit,
                Token::Class(bits) => {
                    let bytes = (0..256).filter(|byte| bits[byte / 128] >> (byte % 128) & 1 == 1);
                    bytes.for_each(|byte| automaton.advancing[byte][index] |= bit);
                }
            }
            state += usize::from(*token != Token::Star);
        }
        automaton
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
        for (word, start) in bits.iter_mut().zip([0, 128]) {
            let get_mask_from = |byte: u32| u128::MAX.unbounded_shl(byte.saturating_sub(start));
            *word |= get_mask_from(bounds[0].into()) & !get_mask_from(u32::from(bounds[1]) + 1);
        }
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
    fn a_range_in_a_class_matches_exactly_its_bytes() {
        for (first, last) in [(0, 255), (b'a', b'a'), (5, 127), (127, 128), (128, 255), (200, 100)]
        {
            let pattern = Pattern::parse(&[b'[', first, b'-', last, b']']).unwrap();
            let matched = (0..=255).filter(|&byte| pattern.matches(&[byte]));
            assert!(matched.eq(first.min(last)..=first.max(last)), "{first}-{last}");
        }
    }

    fn match_recursively(pattern: &[u8], text: &[u8]) -> bool {
        match (pattern.split_first(), text.split_first()) {
            (Some((b'*', rest)), _) => {
                (0..=text.len()).any(|it| match_recursively(rest, &text[it..]))
            }
            (Some((token, rest)), Some((byte, later))) => {
                [b'?', *byte].contains(token) && match_recursively(rest, later)
            }
            (token, byte) => token.is_none() && byte.is_none(),
        }
    }

    #[test]
    fn random_patterns_of_any_length_match_as_their_definition_says() {
        let (mut random, mut match_count) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..3000 {
            let length = random.choice([0, 1, 5, 63, 64, 65, 129, 255, MAX_KEY_BYTES]).unwrap();
            let text = Vec::from_iter((0..length).map(|_| random.u8(b'a'..=b'b')));
            let mut pattern = text.clone();
            for _ in 0..random.usize(..4) {
                let start = random.usize(..=pattern.len());
                let end = pattern.len().min(start + random.usize(..3));
                pattern.splice(start..end, random.choice(*b"**?ab"));
            }
            let expected = match_recursively(&pattern, &text);
            assert_eq!(
                Pattern::parse(&pattern).unwrap().matches(&text),
                expected,
                "{pattern:?} on {text:?}"
            );
            match_count += usize::from(expected);
        }
        assert!((500..2500).contains(&match_count), "match_count={match_count}");
    }

    #[test]
    fn many_stars_need_no_exponential_time() {
        let pattern = Pattern::parse(("*a".repeat(100) + "b").as_bytes()).unwrap();
        assert!(!pattern.matches(&[b'a'; 256]));
        assert!(pattern.matches(&[&[b'a'; 255][..], b"b"].concat()));
    }
}
