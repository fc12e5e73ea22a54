//! What the kernel knows about the peer of a TCP connection, also from while this process was paused.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The `tcpi_state` of a connection that was reset.
const TCP_CLOSE: u8 = 7;

/// The recent events of a connection. Durations have the resolution of the kernel's tick.
#[derive(Clone, Copy)]
pub struct Activity {
    /// The sent bytes that the peer has acknowledged. A closed socket acknowledges no further one.
    pub acknowledged_count: u64,
    /// The time since data was last sent, or since the handshake if none was.
    pub send_idle_duration: Duration,
    /// The time since data last arrived.
    pub receive_idle_duration: Duration,
    /// The time since any segment last arrived, such as the end of the stream or a window update.
    pub segment_idle_duration: Duration,
    /// The smoothed round trip.
    pub round_trip: Duration,
    /// Whether sent bytes wait only for the peer to read earlier ones.
    pub is_peer_buffer_full: bool,
}

#[expect(unsafe_code, reason = "neither socket2 nor rustix has TCP_INFO")]
fn read_tcp_info(socket: impl AsFd) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (descriptor, mut length) =
        (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    let buffer = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `info`.
    if unsafe {
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut length)
    } < 0
    {
        return Err(io::Error::last_os_error());
    }
    Ok(info)
}

/// Returns the number of connections that `listener` has not accepted yet, which Linux reports as `tcpi_unacked`.
pub(crate) fn read_backlog_length(listener: impl AsFd) -> io::Result<u32> {
    Ok(read_tcp_info(listener)?.tcpi_unacked)
}

pub(crate) fn read_activity(socket: impl AsFd) -> io::Result<Activity> {
    let info = read_tcp_info(socket)?;
    Ok(Activity {
        acknowledged_count: info.tcpi_bytes_acked,
        send_idle_duration: Duration::from_millis(info.tcpi_last_data_sent.into()),
        receive_idle_duration: Duration::from_millis(info.tcpi_last_data_recv.into()),
        segment_idle_duration: Duration::from_millis(info.tcpi_last_ack_recv.into()),
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        is_peer_buffer_full: info.tcpi_state != TCP_CLOSE
            && info.tcpi_unacked == 0
            && info.tcpi_notsent_bytes > 0,
    })
}
