//! A barrier between machines. Each part hands in a line of JSON, and waits for an empty line.

use std::{
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::wait_for;
use serde::{Serialize, de::DeserializeOwned};

pub struct Link(BufReader<TcpStream>);

impl Link {
    pub fn to_conductor(address: &str) -> Result<Self> {
        wait_for("the conductor", || Ok(TcpStream::connect(address).ok())).map(|it| Self(BufReader::new(it)))
    }

    /// Returns once all parts have come this far, and the conductor lets them go on.
    pub fn meet(&mut self, figures: &impl Serialize) -> Result<()> {
        writeln!(self.0.get_mut(), "{}", serde_json::to_string(figures)?)?;
        self.line().map(drop).context("the conductor has ended")
    }

    fn line(&mut self) -> Result<String> {
        let mut line = String::new();
        ensure!(self.0.read_line(&mut line)? > 0, "the connection was closed");
        Ok(line)
    }
}

pub struct Parts(Vec<Link>);

impl Parts {
    pub fn accept(address: &str, count: usize) -> Result<Self> {
        let listener = TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?;
        listener
            .incoming()
            .take(count)
            .map(|it| Ok(Link(BufReader::new(it?))))
            .collect::<Result<_>>()
            .map(Self)
    }

    pub fn gather<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        let read = |link: &mut Link| {
            Ok(serde_json::from_str(&link.line().context("the run is void: a part has failed")?)?)
        };
        self.0.iter_mut().map(read).collect()
    }

    pub fn release(&mut self) -> Result<()> {
        Ok(self.0.iter_mut().try_for_each(|link| writeln!(link.0.get_mut()))?)
    }
}
