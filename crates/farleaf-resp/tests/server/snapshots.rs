//! `SNAPSHOT`.

use farleaf_fabric::control::{MAX_LOW_PRIORITY_SNAPSHOTS, MAX_SNAPSHOTS};

use crate::support::*;

const UNKNOWN_SNAPSHOT: &str = "-NOSNAPSHOT this connection has no snapshot";

#[test]
fn a_snapshot_has_the_earlier_writes_of_its_pipeline_and_no_later_one() {
    let (fixture, large_value) = (Fixture::start(), "v".repeat(60_000));
    let mut client = fixture.connect();
    client.check_script(&[(&format!("SET z {large_value}"), "+OK")]);
    client.send("MSET a 1 b 2\r\nSET c 3\r\nSNAPSHOT CREATE\r\nSET a 4\r\nDELRANGE [b +\r\n");
    let replies = [(); 5].map(|()| client.receive_reply());
    let id = replies[2].trim_matches('"');
    client.check_script(&[
        ("RANGE - +", r#"*[$-1 *["a" "4"]]"#),
        (&format!("SNAPSHOT GET {id} a"), r#""1""#),
        (&format!("SNAPSHOT GET {id} d"), "$-1"),
        (&format!("SNAPSHOT GET {id} z"), &format!("\"{large_value}\"")),
        (&format!("snapshot range {id} - (z REV LIMIT 2"), r#"*["@62" *["c" "3" "b" "2"]]"#),
        (&format!("SNAPSHOT RANGE {id} - @62 REV"), r#"*[$-1 *["a" "1"]]"#),
        (&format!("SNAPSHOT RANGE {id} -"), "-ERR wrong number of arguments"),
        (&format!("SNAPSHOT SET {id} a 5"), "-ERR unknown subcommand 'SET'"),
    ]);
    fixture.connect().check_script(&[(&format!("SNAPSHOT GET {id} a"), UNKNOWN_SNAPSHOT)]);
    client.check_script(&[
        (&format!("SNAPSHOT RELEASE {id}"), "+OK"),
        (&format!("SNAPSHOT GET {id} a"), UNKNOWN_SNAPSHOT),
        ("MULTI", "+OK"),
        ("SNAPSHOT CREATE", "-EXECABORT"),
    ]);
}

#[test]
fn a_closed_connection_releases_its_snapshots() {
    let fixture = Fixture::start();
    let [mut owner, mut other] = [(); 2].map(|()| fixture.connect());
    (0..MAX_LOW_PRIORITY_SNAPSHOTS)
        .for_each(|_| assert!(owner.run_command("SNAPSHOT CREATE").starts_with('"')));
    other.check_script(&[("SNAPSHOT CREATE", "-TRYAGAIN not applied: the pool has its maximum")]);
    drop(owner);
    wait_until(|| other.run_command("SNAPSHOT CREATE").starts_with('"'));
}

#[test]
fn resp_clients_leave_room_for_the_snapshot_of_a_dump() {
    let fixture = Fixture::start();
    let mut owner = fixture.connect();
    (0..MAX_SNAPSHOTS).for_each(|_| _ = owner.run_command("SNAPSHOT CREATE"));
    let client = farleaf::blocking::Client::connect(&fixture.cluster.get_options()).unwrap();
    client.create_snapshot().unwrap();
}
