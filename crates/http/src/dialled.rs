//! Lets an HTTP client look at a new connection before it sends anything.

use std::{io, net::SocketAddr};

use axum::{BoxError, http::Extensions};
use hyper_util::client::legacy::connect::{Connection, HttpInfo};

/// Passes a connector's result on, unless `check` refuses the address that it has reached.
pub fn check_dialled<C: Connection>(
    dialled: Result<C, BoxError>,
    check: impl Fn(SocketAddr) -> io::Result<()>,
) -> Result<C, BoxError> {
    let (connection, mut extras) = (dialled?, Extensions::new());
    connection.connected().get_extras(&mut extras);
    check(extras.get::<HttpInfo>().ok_or("the connection was reset")?.remote_addr())?;
    Ok(connection)
}
