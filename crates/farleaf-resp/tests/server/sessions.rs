//! Protocol negotiation, authentication and the commands that clients send when they connect.

use farleaf_fabric::Token;
use farleaf_resp::{Server, ServerOptions};
use redis::Commands;

use crate::support::*;

#[test]
fn connection_commands_answer_as_clients_expect() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    client.check_script(&[
        ("\r\nPING", "+PONG"),
        ("ECHO 'a b'", r#""a b""#),
        ("SELECT 0", "+OK"),
        ("SELECT 1", "-ERR DB index is out of range"),
        ("CLIENT SETINFO LIB-NAME test", "+OK"),
        ("CLIENT MAINT_NOTIFICATIONS ON", "-ERR unknown subcommand 'MAINT_NOTIFICATIONS'"),
        ("CLIENT SETNAME api-1", "+OK"),
        ("CLIENT GETNAME", r#""api-1""#),
        ("CONFIG GET save APPEND* other", r#"*["appendonly" "no" "save" ""]"#),
        ("CONFIG SET save 1", "-ERR unknown subcommand 'SET'"),
        ("COMMAND INFO get other", r#"*[*["get" :2 *[+readonly] :1 :1 :1 *[] *[] *[] *[]] $-1]"#),
        ("AUTH password", "-ERR AUTH <password> called without any password"),
        ("AUTH default password", "+OK"),
        ("HELLO 4", "-NOPROTO"),
    ]);
    assert!(client.run_command("INFO").contains(r"\r\nloading:0\r\n"));
    client.send("QUIT\r\nSET k v\r\n");
    assert_eq!(client.read_until_close(), "+OK\r\n");
    assert_eq!(fixture.connect().run_command("GET k"), "$-1");
}

#[test]
fn hello_changes_the_protocol_of_later_replies_only() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    client.send("GET k\r\nHELLO 3\r\nGET k\r\nRANGE - +\r\nHELLO 2\r\nGET k\r\n");
    let replies = [0; 6].map(|_| client.receive_reply());
    assert!(replies[1].starts_with("%[") && replies[1].contains(r#""proto" :3"#));
    assert_eq!([0, 2, 3, 5].map(|index| &replies[index]), ["$-1", "_", "*[_ *[]]", "$-1"]);
}

#[test]
fn a_password_guards_every_command() {
    let fixture = Fixture::start_with(|options| options.password = Token::new("secret\n"));
    fixture.connect().check_script(&[
        ("SET k v", "-NOAUTH"),
        ("INFO", "-NOAUTH"),
        ("UNKNOWN", "-NOAUTH"),
        ("HELLO 3", "-NOAUTH"),
        ("AUTH secre", "-WRONGPASS"),
        ("AUTH admin secret", "-WRONGPASS"),
        ("HELLO 3 AUTH default other", "-WRONGPASS"),
        ("HELLO 2 AUTH default secret OTHER", "-ERR syntax error"),
        ("HELLO 2 AUTH default secret SETNAME 'a b'", "-ERR a client name"),
        ("GET k", "-NOAUTH"),
        ("AUTH secret", "+OK"),
        ("GET k", "$-1"),
    ]);
    for protocol in ["resp2", "resp3"] {
        assert!(fixture.connect_redis(":other@", protocol).is_err());
        let mut connection = fixture.connect_redis(":secret@", protocol).unwrap();
        assert_eq!(connection.exists("k"), Ok(false));
    }
}

#[test]
fn listening_beyond_loopback_requires_a_password() {
    let cluster = farleaf::testing::TestCluster::start();
    let options = cluster.get_options();
    let error = Server::start(ServerOptions::new("0.0.0.0:0", options)).err().unwrap();
    assert!(error.to_string().contains("FARLEAF_PASSWORD"), "{error}");
}

#[test]
fn reset_ends_the_transaction_and_the_login() {
    let fixture = Fixture::start_with(|options| options.password = Token::new("secret"));
    let mut client = fixture.connect();
    client.run_command("HELLO 3 AUTH default secret SETNAME api");
    client.check_script(&[
        ("MULTI", "+OK"),
        ("SET k v", "+QUEUED"),
        ("RESET", "+RESET"),
        ("EXEC", "-NOAUTH"),
        ("AUTH secret", "+OK"),
        ("EXEC", "-ERR EXEC without MULTI"),
        ("GET k", "$-1"),
        ("CLIENT GETNAME", "$-1"),
    ]);
}

#[test]
fn client_list_has_the_open_connections_of_every_thread() {
    let fixture = Fixture::start_with(|it| it.client = it.client.clone().with_threads(2));
    let mut clients = [0, 1, 2].map(|index| {
        let mut client = fixture.connect();
        client.check_script(&[(&format!("CLIENT SETNAME api-{index}"), "+OK")]);
        client
    });
    let address = clients[1].0.get_ref().local_addr().unwrap();
    let line = format!("id=2 addr={address} name=api-1 ");
    assert!(clients[0].run_command("CLIENT LIST").contains(&line));
    assert_eq!(clients[0].run_command("CLIENT LIST ID 3 9").matches("id=").count(), 1);
    let mut first = clients.into_iter().next().unwrap();
    wait_until(|| first.run_command("CLIENT LIST TYPE normal").matches("id=").count() == 1);
}
