//! A node's metrics, as Prometheus would fetch them.

use std::{
    fs,
    io::{Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
};

use anyhow::{Context, Result};

use super::LocalCluster;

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
        fs::write(&file, format!("metrics = {address:?}\n{}", fs::read_to_string(&file)?))?;
        Ok(address)
    }
}

pub fn scrape(address: &str) -> Result<String> {
    let (mut stream, mut reply) = (TcpStream::connect(address)?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: cairn\r\n\r\n")?;
    stream.read_to_string(&mut reply)?;
    Ok(reply.split_once("\r\n\r\n").context("the reply has no body")?.1.into())
}
