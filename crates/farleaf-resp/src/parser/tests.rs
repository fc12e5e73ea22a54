use fastrand::Rng;
use redis_protocol::resp2::decode::decode;
use redis_protocol::resp2::types::OwnedFrame;

use super::*;

const MAX_LENGTH: usize = 4096;

type Parsed = Result<Option<(Vec<Vec<u8>>, usize)>, ProtocolError>;

/// Parses the first request of `input`, which arrives `chunk_length` bytes at a time.
fn parse_in_chunks(input: &[u8], chunk_length: usize) -> Parsed {
    let mut parser = Parser::default();
    for end in (0..input.len()).step_by(chunk_length).chain([input.len()]) {
        if let Some(length) = parser.parse(&input[..end], MAX_LENGTH)? {
            // A command with many keys is parsed again for each of them.
            assert_eq!(parser.parse(input, MAX_LENGTH), Ok(Some(length)));
            // The oracle skips the two bytes after an argument without checking them.
            let ends_line = |range: &Range<u32>| input[range.end as usize..].starts_with(b"\r\n");
            assert!(input[0] != b'*' || parser.ranges.iter().all(ends_line));
            let arguments = parser.get_arguments(input).iter_from(0).map(<[u8]>::to_vec);
            return Ok(Some((arguments.collect(), length)));
        }
    }
    Ok(None)
}

/// Returns the request at the start of `input` according to the `redis-protocol` crate.
fn parse_with_oracle(input: &[u8]) -> Option<(Vec<Vec<u8>>, usize)> {
    let (OwnedFrame::Array(frames), length) = decode(input).ok()?? else { return None };
    let get_bulk =
        |frame| if let OwnedFrame::BulkString(bytes) = frame { Some(bytes) } else { None };
    Some((frames.into_iter().map(get_bulk).collect::<Option<_>>()?, length))
}

fn encode_request(arguments: &[Vec<u8>]) -> Vec<u8> {
    let frame = OwnedFrame::Array(arguments.iter().cloned().map(OwnedFrame::BulkString).collect());
    let mut bytes = vec![0; redis_protocol::resp2::types::Resp2Frame::encode_len(&frame, false)];
    redis_protocol::resp2::encode::encode(&mut bytes, &frame, false).unwrap();
    bytes
}

fn generate_bytes(random: &mut Rng, max_length: usize) -> Vec<u8> {
    const ALPHABET: &[u8] = b"*$\r\n\r\n0129-+: \"'\\xa\0\xff";
    (0..random.usize(..=max_length)).map(|_| ALPHABET[random.usize(..ALPHABET.len())]).collect()
}

#[test]
fn valid_and_mutated_arrays_agree_with_the_oracle() {
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..100_000 {
        let mut random = Rng::with_seed(seed);
        let arguments: Vec<_> =
            (0..random.usize(..5)).map(|_| generate_bytes(&mut random, 14)).collect();
        let mut input = encode_request(&arguments);
        assert_eq!(parse_in_chunks(&input, 1), Ok(Some((arguments, input.len()))), "seed {seed}");

        let start = random.usize(1..=input.len());
        let end = input.len().min(start + random.usize(..3));
        input.splice(start..end, generate_bytes(&mut random, 2));
        let parsed = parse_in_chunks(&input, usize::MAX);
        assert_eq!(parsed, parse_in_chunks(&input, random.usize(1..8)), "seed {seed}");
        if let Ok(Some(request)) = parsed {
            assert_eq!(Some(request), parse_with_oracle(&input), "seed {seed}");
            accepted_count += 1;
        } else {
            // The oracle also accepts forms that no encoder writes, such as a length of `+1`.
            let is_canonical =
                |(arguments, _): (Vec<_>, _)| input.starts_with(&encode_request(&arguments));
            assert!(!parse_with_oracle(&input).is_some_and(is_canonical), "seed {seed}");
            refused_count += 1;
        }
    }
    assert!(accepted_count > 10_000 && refused_count > 10_000);
}

#[test]
fn arbitrary_bytes_parse_the_same_in_any_chunks() {
    for seed in 0..100_000 {
        let mut random = Rng::with_seed(seed);
        let input = generate_bytes(&mut random, 40);
        assert_eq!(parse_in_chunks(&input, usize::MAX), parse_in_chunks(&input, 1), "seed {seed}");
    }
}

#[test]
fn inline_commands_follow_the_quoting_rules_of_redis() {
    let cases: [(&str, &[&str]); 5] = [
        ("PING\n", &["PING"]),
        (" \t\r\n", &[]),
        ("  set\tkey   value \r\n", &["set", "key", "value"]),
        (r#"set "a b\x41\n\"\xZ" ""  "#, &["set", "a bA\n\"xZ", ""]),
        (r"set k'it\'s \n' a\n", &["set", r"kit's \n", r"a\n"]),
    ];
    for (line, expected) in cases {
        let (words, _) = parse_in_chunks(format!("{line}\n").as_bytes(), 1).unwrap().unwrap();
        assert_eq!(words, expected.iter().map(|word| word.as_bytes()).collect::<Vec<_>>());
    }
    for line in ["set \"a\n", "set 'a'b\n"] {
        assert_eq!(parse_in_chunks(line.as_bytes(), 1), Err(ProtocolError::UnbalancedQuotes));
    }
}

#[test]
fn an_oversized_request_is_refused_before_its_body_arrives() {
    for input in
        ["*1\r\n$4097\r\n", "*1\r\n$9999999999999999999\r\n", "*1000\r\n", &"a".repeat(4096)]
    {
        assert_eq!(parse_in_chunks(input.as_bytes(), 7), Err(ProtocolError::TooLarge(MAX_LENGTH)));
    }
    let encode_with_length = |length: usize| encode_request(&[vec![b'a'; length - 13]]);
    assert!(matches!(parse_in_chunks(&encode_with_length(4096), 7), Ok(Some((_, 4096)))));
    assert!(parse_in_chunks(&encode_with_length(4097), 7).is_err());
}

#[test]
fn a_discarded_request_ends_where_the_parsed_one_does() {
    for seed in 0..20_000 {
        let mut random = Rng::with_seed(seed);
        let arguments =
            Vec::from_iter((0..random.usize(..5)).map(|_| generate_bytes(&mut random, 14)));
        let mut input = [encode_request(&arguments), b"PING\r\n".to_vec()].concat();
        let start = random.usize(..input.len());
        input.splice(start..start, generate_bytes(&mut random, 1));
        let (mut discarder, mut position, mut result) = (Discarder::default(), 0, Ok(false));
        for end in (0..input.len()).step_by(random.usize(1..9)).chain([input.len()]) {
            if result == Ok(false) {
                let mut rest = &input[position..end];
                result = discarder.discard_input(&mut rest);
                position = end - rest.len();
            }
        }
        match parse_in_chunks(&input, 1) {
            Ok(Some((_, length))) => {
                assert_eq!((result, position), (Ok(true), length), "seed {seed}")
            }
            Ok(None) => assert_eq!(result, Ok(false), "seed {seed}"),
            Err(error @ ProtocolError::Expected(_)) => {
                assert_eq!(result, Err(error), "seed {seed}")
            }
            Err(_) => {}
        }
    }
}

#[test]
fn an_incomplete_inline_command_counts_the_memory_that_its_words_will_take() {
    let (mut parser, line) = (Parser::default(), "x ".repeat(1 << 16) + "\n");
    assert_eq!(parser.parse(line.trim_end().as_bytes(), 4 << 20), Ok(None));
    let announced_bytes = parser.get_capacity_bytes();
    assert_eq!(parser.parse(line.as_bytes(), 4 << 20), Ok(Some(line.len())));
    assert_eq!(parser.get_capacity_bytes(), announced_bytes, "the split has taken more memory");
}
