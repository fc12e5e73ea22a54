//! The order and the size of pipelines.

use std::collections::BTreeMap;
use std::net::Shutdown;
use std::time::{Duration, Instant};

use crate::support::*;

/// Returns a random command, and its reply if the commands run one after another on `model`.
fn generate_command(
    random: &mut fastrand::Rng,
    model: &mut BTreeMap<String, String>,
) -> (String, String) {
    let first = random.u8(10..60);
    let [key, end] = [first, first + random.u8(..6)].map(|number| number.to_string());
    let value = random.u32(..).to_string();
    let format_value =
        |value: Option<&String>| value.map_or("$-1".to_owned(), |value| format!("{value:?}"));
    match random.u8(..20) {
        0 => {
            let count = model.extract_if(key.clone()..end.clone(), |_, _| true).count();
            (format!("DELRANGE [{key} ({end}"), format!(":{count}"))
        }
        1..4 => {
            let entries = model.range(key.clone()..=end.clone());
            let page: Vec<_> = entries.map(|(key, value)| format!("{key:?} {value:?}")).collect();
            (format!("RANGE [{key} [{end}"), format!("*[$-1 *[{}]]", page.join(" ")))
        }
        4..6 => {
            let count = [&key, &end].into_iter().filter_map(|key| model.remove(key)).count();
            (format!("DEL {key} {end}"), format!(":{count}"))
        }
        6 => (format!("ECHO {value}"), format!("{value:?}")),
        7..14 => {
            (format!("SET {key} {value} GET"), format_value(model.insert(key, value).as_ref()))
        }
        _ => (format!("GET {key}"), format_value(model.get(&key))),
    }
}

/// Returns whether `reply` has the first entries of the page `expected`, and the cursor of its own last key.
fn is_shortened_page(reply: &str, expected: &str) -> bool {
    let Some(page) = expected.strip_prefix("*[$-1 *[") else { return false };
    let fields: Vec<_> = page.trim_end_matches(']').split_whitespace().collect();
    (0..fields.len()).step_by(2).any(|key_index| {
        let key = fields[key_index].trim_matches('"');
        let cursor: String = key.bytes().map(|byte| format!("{byte:02x}")).collect();
        reply == format!(r#"*["@{cursor}" *[{}]]"#, fields[..key_index + 2].join(" "))
    })
}

#[test]
fn a_pipeline_gives_the_replies_of_sequential_execution() {
    let mut timeout = Duration::ZERO;
    let fixture = Fixture::start_with(|options| timeout = options.client.get_timeout());
    let (mut client, mut model) = (fixture.connect(), BTreeMap::new());
    let mut random = fastrand::Rng::with_seed(1);
    let script: Vec<_> = (0..5000).map(|_| generate_command(&mut random, &mut model)).collect();
    let sent_at = Instant::now();
    client.send(script.iter().map(|(command, _)| format!("{command}\r\n")).collect::<String>());
    for (index, (command, expected)) in script.iter().enumerate() {
        let reply = client.receive_reply();
        // A page ends early once it has taken a quarter of the timeout.
        if sent_at.elapsed() < timeout / 4 || !is_shortened_page(&reply, expected) {
            assert_eq!(&reply, expected, "command {index}: {command}");
        }
    }
}

#[test]
fn a_hundred_thousand_writes_sent_before_any_read_complete() {
    let fixture = Fixture::start_with(|options| {
        options.client = options.client.clone().with_timeout(Duration::from_secs(600));
    });
    let mut client = fixture.connect();
    client.send(
        (0..100_000).map(|index| format!("SET key{index:06} {index}\r\n")).collect::<String>(),
    );
    client.send("QUIT\r\n");
    let replies = client.read_until_close();
    assert_eq!(replies.lines().enumerate().find(|&(_, reply)| reply != "+OK"), None);
    assert_eq!(replies.lines().count(), 100_001);

    let keys: String = (0..100_001).map(|index| format!(" key{index:06}")).collect();
    assert_eq!(fixture.connect().run_command(&format!("EXISTS{keys}")), ":100000");
}

/// The server refuses such commands for a second after its thread has stalled, so the client retries.
#[test]
fn a_client_that_has_closed_its_sending_side_gets_its_replies() {
    let fixture = Fixture::start();
    wait_until(|| {
        let mut client = fixture.connect();
        client.send("SET key value\r\n".repeat(100));
        client.0.get_ref().shutdown(Shutdown::Write).unwrap();
        client.read_until_close() == "+OK\r\n".repeat(100)
    });
}

#[test]
fn connections_on_several_threads_share_one_index() {
    let fixture =
        Fixture::start_with(|options| options.client = options.client.clone().with_threads(3));
    fixture.connect().run_command("SET counter 0");
    std::thread::scope(|scope| {
        for mut client in [0; 6].map(|_| fixture.connect()) {
            scope.spawn(move || {
                let mut increment_count = 0;
                while increment_count < 20 {
                    let old: u32 =
                        client.run_command("GET counter").trim_matches('"').parse().unwrap();
                    let reply = client.run_command(&format!("SET counter {} IFEQ {old}", old + 1));
                    increment_count += usize::from(reply == "+OK");
                }
            });
        }
    });
    assert_eq!(fixture.connect().run_command("GET counter"), r#""120""#);
}

#[test]
fn a_full_pool_fails_no_delete_or_lookup_that_is_combined_with_a_refused_write() {
    let fixture = Fixture::start();
    let (mut client, large) = (fixture.connect(), "v".repeat(farleaf::MAX_VALUE_BYTES));
    client.check_script(&[("SET k old", "+OK")]);
    // The pipeline with the shorter value arrives in one piece. The keys ascend, because the sweep would merge
    // half-filled leaves and so free nodes after the refusal.
    for value in [&large, &large[..12_000]] {
        let mut replies = (0..)
            .map(|index| client.run_command(&format!("SET {}:{index:04} {value}", value.len())));
        assert!(replies.any(|reply| reply.starts_with("-OOM ")));
    }
    let refused = format!("SET k {}\r\n", &large[..12_000]);
    client.send(format!("SET k new\r\nDEL k\r\nGET k\r\n{refused}GET k\r\n"));
    let replies = [0; 5].map(|_| format!("{:.4}", client.receive_reply()));
    assert_eq!(replies, ["+OK", ":1", "$-1", "-OOM", "$-1"]);
}
