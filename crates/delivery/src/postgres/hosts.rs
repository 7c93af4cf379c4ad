//! Splits a URL's list of hosts, so that each can be given its own time for a login.
//!
//! The driver limits only the wait for a socket. A server that hangs, or a proxy in front of a dead one, still gives one.

use tokio_postgres::{Config, config::Host};

const USUAL_PORT: u16 = 5432;

/// The same settings for each of these hosts, in order.
pub(super) fn one_by_one(config: &Config, hosts: &[Host], ports: &[u16]) -> Result<Vec<Config>, &'static str> {
    let addresses = config.get_hostaddrs();
    let count = hosts.len().max(addresses.len());
    let fits = |length: usize| length == 0 || length == count;
    if count == 0 || !fits(hosts.len()) || !fits(addresses.len()) || !(fits(ports.len()) || ports.len() == 1) {
        return Err(
            "name a host; of several, each needs a `hostaddr` if any has one, and a port unless they share one",
        );
    }
    let single = |place: usize| {
        let mut single = without_hosts(config);
        match hosts.get(place) {
            Some(Host::Tcp(name)) => single.host(name),
            Some(Host::Unix(path)) => single.host_path(path),
            // TLS needs a name.
            None => single.host(addresses[place].to_string()),
        };
        addresses.get(place).map(|&address| single.hostaddr(address));
        single.port(ports.get(place).or(ports.first()).copied().unwrap_or(USUAL_PORT));
        single
    };
    Ok((0..count).map(single).collect())
}

/// The driver cannot take a host off its list.
fn without_hosts(config: &Config) -> Config {
    let mut copy = Config::new();
    config.get_user().map(|it| copy.user(it));
    config.get_password().map(|it| copy.password(it));
    config.get_dbname().map(|it| copy.dbname(it));
    config.get_options().map(|it| copy.options(it));
    config.get_application_name().map(|it| copy.application_name(it));
    config.get_connect_timeout().map(|&it| copy.connect_timeout(it));
    config.get_tcp_user_timeout().map(|&it| copy.tcp_user_timeout(it));
    config.get_keepalives_interval().map(|it| copy.keepalives_interval(it));
    config.get_keepalives_retries().map(|it| copy.keepalives_retries(it));
    copy.keepalives(config.get_keepalives())
        .keepalives_idle(config.get_keepalives_idle())
        .ssl_mode(config.get_ssl_mode())
        .ssl_negotiation(config.get_ssl_negotiation())
        .channel_binding(config.get_channel_binding())
        .target_session_attrs(config.get_target_session_attrs())
        .load_balance_hosts(config.get_load_balance_hosts());
    copy
}

#[test]
fn each_host_keeps_every_setting() {
    let settings = "options=-cx%3D1&application_name=a&sslmode=require&sslnegotiation=direct&connect_timeout=3\
                    &tcp_user_timeout=4&keepalives=0&keepalives_idle=5&keepalives_interval=6&keepalives_retries=7\
                    &target_session_attrs=read-write&channel_binding=require&load_balance_hosts=random";
    let config = |hosts: &str| format!("postgres://u:p@{hosts}/d?{settings}").parse::<Config>().unwrap();
    let all = config("one:1,two,%2Frun:3");
    assert_eq!(one_by_one(&all, all.get_hosts(), all.get_ports()).unwrap(), ["one:1", "two", "%2Frun:3"].map(config));
}
