//! A node's metrics, as Prometheus would fetch them.

use std::{
    fs,
    io::{Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
};

use anyhow::{Context, Result};

use super::LocalCluster;

const TOKEN: &str = "the-token-of-the-labs-scraper";

impl LocalCluster {
    /// Restarts a node with metrics, and returns their address.
    pub fn serve_metrics(&mut self, node: usize) -> Result<String> {
        let address = self.configure_metrics(node)?;
        self.kill(node)?;
        self.restart(node)?;
        self.admin().wait_healthy()?;
        Ok(address)
    }

    /// Has a node serve metrics from its next start, and returns their address.
    pub fn configure_metrics(&self, node: usize) -> Result<String> {
        // Nothing connects from this address, and no other node has it, so nothing can take the port meanwhile.
        let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 0, 1, 1).to_bits() + node as u32);
        let address = TcpListener::bind((host, 0))?.local_addr()?.to_string();
        let file = self.node_dir(node).join("node.toml");
        fs::write(
            &file,
            format!("metrics = {address:?}\nmetrics_token = {TOKEN:?}\n{}", fs::read_to_string(&file)?),
        )?;
        Ok(address)
    }
}

pub fn scrape(address: &str) -> Result<String> {
    scrape_with(address, Some(TOKEN))
}

pub fn scrape_with(address: &str, token: Option<&str>) -> Result<String> {
    let header = token.map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
    let (mut stream, mut reply) = (TcpStream::connect(address)?, String::new());
    stream.write_all(format!("GET /metrics HTTP/1.1\r\nHost: cairn\r\n{header}\r\n").as_bytes())?;
    stream.read_to_string(&mut reply)?;
    Ok(reply.split_once("\r\n\r\n").context("the reply has no body")?.1.into())
}
