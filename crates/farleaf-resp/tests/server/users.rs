//! Users, their roles, and the slow log.

use std::time::Duration;

use farleaf_fabric::Token;
use farleaf_resp::{Server, ServerOptions};

use crate::support::Fixture;

const USERS: &str = "
    billing = { role = 'read-only', password = 'b' }
    api = { role = 'read-write', password = 'a' }
    root = { role = 'admin', password = 'r' }
";

#[test]
fn each_role_permits_only_its_commands() {
    let fixture = Fixture::start_with(|options| options.users = USERS.parse().unwrap());
    let mut client = fixture.connect();
    client.check_script(&[
        ("SET k v", "-NOAUTH"),
        ("AUTH a", "-WRONGPASS"),
        ("AUTH api b", "-WRONGPASS"),
        ("AUTH api a", "+OK"),
        ("SET k v", "+OK"),
        ("DELRANGE - +", "-NOPERM"),
        ("CLIENT LIST", "-NOPERM"),
        ("SLOWLOG LEN", "-NOPERM"),
        ("AUTH billing b", "+OK"),
        ("AUTH root wrong", "-WRONGPASS"),
        ("EXISTS k", ":1"),
        ("MULTI", "+OK"),
        ("DEL k", "-EXECABORT Transaction discarded because of: NOPERM"),
        ("EXEC", "-EXECABORT"),
    ]);
    for command in ["SET k w", "SETNX n v", "DEL k", "UNLINK k", "GETDEL k", "INCR n", "MSET k w"] {
        client.check_script(&[(command, "-NOPERM")]);
    }
    assert!(client.run_command("CLIENT INFO").contains(" user=billing "));
    client.check_script(&[
        ("AUTH root r", "+OK"),
        ("DELRANGE - +", ":1"),
        ("RESET", "+RESET"),
        ("DELRANGE - +", "-NOAUTH"),
    ]);
}

#[test]
fn the_password_is_that_of_the_admin_default() {
    let fixture = Fixture::start_with(|options| {
        (options.users, options.password) = (USERS.parse().unwrap(), Token::new("secret"));
    });
    fixture.connect().check_script(&[("AUTH secret", "+OK"), ("DELRANGE - +", ":0")]);

    let mut options = ServerOptions::new("127.0.0.1:0", farleaf::Options::new(["127.0.0.1:1"]));
    options.users = "default = { role = 'read-only', password = 'd' }".parse().unwrap();
    options.password = Token::new("secret");
    let error = Server::start(options).err().unwrap();
    assert!(error.to_string().contains("the user `default`"), "{error}");
}

#[test]
fn the_slow_log_has_the_latest_operations_above_its_threshold() {
    let start = |threshold| Fixture::start_with(|options| options.slow_log_threshold = threshold);
    let (fixture, script) = (start(Duration::MAX), [("SET k v", "+OK"), ("SLOWLOG LEN", ":0")]);
    fixture.connect().check_script(&script);

    let fixture = start(Duration::ZERO);
    let mut client = fixture.connect();
    client.check_script(&[("CLIENT SETNAME api", "+OK")]);
    client.check_script(&[("EXISTS k", ":0"); 130]);
    client.check_script(&[("SET k v", "+OK"), ("SLOWLOG LEN", ":128"), ("SLOWLOG GET -2", "-ERR")]);

    type Entry = (i64, i64, i64, Vec<String>, String, String);
    let mut connection = fixture.connect_redis("", "resp2").unwrap();
    let entries: Vec<Entry> = redis::cmd("SLOWLOG").arg("GET").query(&mut connection).unwrap();
    let (id, _, _, description, _, name) = &entries[0];
    assert_eq!((entries.len(), *id, name.as_str()), (10, 130, "api"));
    assert_eq!([&description[0], &description[2], &entries[1].3[0]], ["write", "result=OK", "get"]);
    client.check_script(&[("SLOWLOG RESET", "+OK"), ("SLOWLOG LEN", ":0")]);
}
