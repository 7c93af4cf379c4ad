//! A client of the HTTP API that moves to another node when one fails.
