//! The launcher, with a shell script as the server.

use std::io::{BufRead, BufReader, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use farleaf_launcher::{Launcher, Node, Process, list_addresses};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketType};

/// Prints its `--listen` argument.
const SERVER_SCRIPT: &str = r#"echo "listening on $2"; exec sleep 60"#;

fn start_nodes(script: &str, count: usize, base_port: Option<u16>) -> anyhow::Result<Vec<Node>> {
    Launcher::new("sh").start_nodes(count, &["-c", script, "sh"].map(String::from), base_port)
}

/// Returns the state letter of a process, or `None` once it has ended.
fn get_state(process_id: u32) -> Option<char> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    status.rsplit_once(") ")?.1.chars().next().filter(|state| *state != 'Z')
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 20 s");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn nodes_get_consecutive_ports() {
    let nodes = start_nodes(SERVER_SCRIPT, 2, Some(7000)).unwrap();
    assert_eq!(list_addresses(&nodes), ["127.0.0.1:7000", "127.0.0.1:7001"]);
    assert!(start_nodes(SERVER_SCRIPT, 2, Some(65535)).is_err());
}

#[test]
fn node_pauses_resumes_restarts_and_ends_on_drop() {
    let starter = std::thread::spawn(|| start_nodes(SERVER_SCRIPT, 1, None));
    let mut node = starter.join().unwrap().unwrap().remove(0);
    let (first_id, address) = (node.get_id(), node.get_address().to_owned());
    node.pause();
    wait_until(|| get_state(first_id) == Some('T'));
    node.resume();
    wait_until(|| get_state(first_id) == Some('S'));
    node.restart().unwrap();
    assert_eq!((get_state(first_id), node.get_address()), (None, address.as_str()));
    let second_id = node.get_id();
    assert!(get_state(second_id).is_some());
    drop(node);
    assert_eq!(get_state(second_id), None);
}

/// A bind without `SO_REUSEADDR` succeeds exactly if the kernel could assign the port to another socket.
#[test]
fn the_ephemeral_port_of_a_killed_node_stays_reserved_for_its_restart() {
    let mut node = start_nodes(SERVER_SCRIPT, 1, None).unwrap().remove(0);
    node.kill();
    let address: SocketAddr = node.get_address().parse().unwrap();
    let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    assert_eq!(net::bind(socket, &address), Err(Errno::ADDRINUSE));
    assert_eq!(TcpStream::connect(address).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    farleaf_socket::bind_listener(node.get_address(), None).unwrap();
}

#[test]
fn early_exit_is_reported() {
    let message = start_nodes("exit 3", 1, None).unwrap_err().to_string();
    assert!(message.contains("ended before it listened: exit status: 3"), "{message}");
}

/// The test runs itself as the parent process, which it then kills.
#[test]
fn node_ends_with_killed_parent() {
    const PARENT_VARIABLE: &str = "FARLEAF_TEST_PARENT";
    if std::env::var_os(PARENT_VARIABLE).is_some() {
        let nodes = start_nodes(SERVER_SCRIPT, 1, None).unwrap();
        println!("\nnode {}", nodes[0].get_id());
        return std::thread::sleep(Duration::from_secs(60));
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["node_ends_with_killed_parent", "--nocapture"]);
    command.env(PARENT_VARIABLE, "1").stdout(Stdio::piped());
    let mut parent = Process::spawn(command).unwrap();
    let mut lines = BufReader::new(parent.take_output().unwrap()).lines();
    let node_id = lines.find_map(|line| line.unwrap().strip_prefix("node ")?.parse().ok()).unwrap();
    assert!(get_state(node_id).is_some());
    parent.kill();
    wait_until(|| get_state(node_id).is_none());
}
