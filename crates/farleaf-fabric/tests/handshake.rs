//! Authentication and version checks of the handshake.

use farleaf_fabric::Token;
use farleaf_fabric::handshake::{ClientHandshake, HandshakeError, Message, ServerHandshake};
use farleaf_fabric::wire::WIRE_VERSION;

/// Runs a handshake, applying `alter` to each message with its index. Returns the client's result.
fn run_handshake(
    client_secret: &str,
    server_secret: &str,
    mut alter: impl FnMut(usize, &mut Message),
) -> Result<(), HandshakeError> {
    let mut client = ClientHandshake::new(Token::new(client_secret), [1; 16]);
    let (server, mut first) = ServerHandshake::start(Token::new(server_secret), [2; 16]);
    alter(0, &mut first);
    let mut second = client.handle_message(&first)?.unwrap();
    alter(1, &mut second);
    let (mut third, server_result) = server.finish(&second);
    alter(2, &mut third);
    assert_eq!(client.handle_message(&third)?, None);
    assert_eq!(server_result, Ok(()), "the client accepted a server that refused it");
    Ok(())
}

#[test]
fn each_combination_of_tokens_has_its_own_result() {
    for (client_secret, server_secret, expected) in [
        ("", "", Ok(())),
        ("secret\r\n", " secret", Ok(())),
        ("", "secret", Err(HandshakeError::MissingToken)),
        ("secret", "", Err(HandshakeError::UnexpectedToken)),
        ("Secret", "secret", Err(HandshakeError::WrongToken)),
    ] {
        assert_eq!(run_handshake(client_secret, server_secret, |_, _| {}), expected);
    }
}

#[test]
fn the_token_is_neither_sent_nor_printed() {
    let check_message = |_, message: &mut Message| {
        assert!(!message.windows(6).any(|window| window == b"secret"));
    };
    run_handshake("secret", "secret", check_message).unwrap();
    assert_eq!(format!("{:?}", Token::new("secret").unwrap()), "Token(<redacted>)");
}

#[test]
fn a_changed_nonce_or_proof_fails() {
    for (target, offsets) in [(0, 16..32), (1, 16..64), (2, 32..64)] {
        for offset in offsets {
            let flip_bit =
                |index, message: &mut Message| message[offset] ^= u8::from(index == target);
            assert_eq!(
                run_handshake("secret", "secret", flip_bit),
                Err(HandshakeError::WrongToken)
            );
        }
    }
}

#[test]
fn the_proof_of_the_client_is_not_a_proof_of_the_server() {
    let mut client_message = [0; 64];
    let reflect_proof = |index, message: &mut Message| match index {
        1 => client_message = *message,
        2 => message[32..].copy_from_slice(&client_message[32..]),
        _ => {}
    };
    assert_eq!(run_handshake("secret", "secret", reflect_proof), Err(HandshakeError::WrongToken));
}

#[test]
fn another_protocol_or_version_is_named() {
    let result = run_handshake("", "", |_, message| message[..8].copy_from_slice(b"HTTP/1.1"));
    assert_eq!(result, Err(HandshakeError::WrongProtocol));
    let error = run_handshake("", "", |_, message| message[8] = 99).unwrap_err();
    let expected =
        format!("the peer has wire version 99, and this process has wire version {WIRE_VERSION}");
    assert_eq!(error.to_string(), expected);
}

#[test]
fn a_peer_with_two_versions_is_accepted_if_one_is_that_of_this_process() {
    for (offset, is_accepted) in [(-2, false), (-1, true), (0, true), (1, false)] {
        let lowest_version = (WIRE_VERSION as u8).strict_add_signed(offset);
        let result = run_handshake("", "", |_, it| (it[8], it[13]) = (lowest_version, 1));
        assert_eq!(result.is_ok(), is_accepted, "lowest version {lowest_version}");
    }
}

#[test]
fn version_3_is_refused_with_the_upgrade_steps() {
    let message = run_handshake("", "", |_, message| message[8] = 3).unwrap_err().to_string();
    assert!(message.contains("0.5.0") && message.contains("`farleaf upgrade`"), "{message}");
}

#[test]
fn earlier_versions_are_refused_with_the_migration_steps() {
    for version in 1..3 {
        let error = run_handshake("", "", |_, message| message[8] = version).unwrap_err();
        let message = error.to_string();
        assert!(message.contains("`farleaf dump FILE` with their executable"), "{message}");
        assert!(message.contains("`farleaf restore FILE` with this version"), "{message}");
    }
}

/// Returns the verdict of a server with `server_secrets` on a client with the token "new".
fn run_bound_handshake(
    server_secrets: &[&str],
    [client_binding, server_binding]: [&[u8]; 2],
) -> Result<(), HandshakeError> {
    let mut client = ClientHandshake::new(Token::new("new"), [1; 16]);
    let (mut server, first) =
        ServerHandshake::start(server_secrets.iter().filter_map(Token::new), [2; 16]);
    client.bind_channel(client_binding);
    server.bind_channel(server_binding);
    let (third, result) = server.finish(&client.handle_message(&first)?.unwrap());
    assert_eq!(client.handle_message(&third).map(|_| ()), result);
    result
}

#[test]
fn a_server_accepts_either_of_two_tokens_and_no_other() {
    assert_eq!(run_bound_handshake(&["old", "new"], [b""; 2]), Ok(()));
    assert_eq!(run_bound_handshake(&["new", "old"], [b""; 2]), Ok(()));
    assert_eq!(run_bound_handshake(&["old", "older"], [b""; 2]), Err(HandshakeError::WrongToken));
}

#[test]
fn a_proof_from_another_tls_session_or_from_none_is_refused() {
    assert_eq!(run_bound_handshake(&["new"], [b"one", b"one"]), Ok(()));
    assert_eq!(run_bound_handshake(&["new"], [b"one", b"two"]), Err(HandshakeError::WrongToken));
    assert_eq!(run_bound_handshake(&["new"], [b"", b"two"]), Err(HandshakeError::WrongToken));
}
