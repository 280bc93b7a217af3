//! The network's own limit: plain TCP, with every machine sending to several others at once.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use saltpan_proto::Size;
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::report::Report;
use crate::team::Team;

/// As many as the other holders of a coded extent.
const PEERS: u64 = 7;
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Wire {
    /// For how long each worker sends.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Send this much to each peer instead. Stripes load all links alike, so this is their limit.
    #[arg(long)]
    each: Option<Size>,
    /// Worker K listens on this port plus K.
    #[arg(long, default_value_t = 9000)]
    port: u16,
}

enum End {
    Sending(TcpStream),
    Receiving,
}

impl Wire {
    pub fn work(&self, team: &mut Team) -> Result<Log> {
        let hosts: BTreeMap<u64, String> = team.broadcast("hosts", |pool| {
            let host = |address: &str| address.rsplit_once(':').unwrap_or_default().0.to_owned();
            let nodes = pool.status()?.nodes;
            Ok(nodes.iter().map(|node| (node.id.0.into(), host(&node.address))).collect())
        })?;
        let address = |worker: u64| {
            let host = hosts.get(&worker).context("run worker K on node K")?;
            anyhow::Ok(format!("{host}:{}", u64::from(self.port) + worker))
        };
        let listener = TcpListener::bind(address(team.worker)?).context("give another --port")?;
        team.barrier()?;
        let mut ends = Vec::new();
        for step in 1..=PEERS.min(team.workers - 1) {
            let stream = TcpStream::connect(address((team.worker + step) % team.workers)?)?;
            ends.extend([End::Sending(stream), End::Receiving]);
        }
        team.barrier()?;
        Log::of_threads(ends, |end, log| match end {
            End::Sending(stream) => self.send(stream, log),
            End::Receiving => receive(listener.accept()?.0, log),
        })
    }

    fn send(&self, mut stream: TcpStream, log: &mut Log) -> Result<()> {
        let (chunk, started) = (vec![1; CHUNK_BYTES], Instant::now());
        log.mark("start");
        let goes_on = |sent_bytes: &u64| match self.each {
            Some(each) => *sent_bytes < each.0,
            None => started.elapsed() < Duration::from_secs(self.seconds),
        };
        for _ in (0..).step_by(CHUNK_BYTES).take_while(goes_on) {
            stream.write_all(&chunk)?;
            log.add("sent_bytes", CHUNK_BYTES as u64);
        }
        Ok(())
    }
}

fn receive(mut stream: TcpStream, log: &mut Log) -> Result<()> {
    let mut chunk = vec![0; CHUNK_BYTES];
    while let bytes @ 1.. = stream.read(&mut chunk)? {
        log.add("received_bytes", bytes as u64);
    }
    log.mark("received");
    Ok(())
}

pub fn report(log: &Log, report: &mut Report) {
    let bytes = log.count("received_bytes");
    report.check(bytes == log.count("sent_bytes"), "not all that was sent arrived");
    let bytes_per_s = bytes as f64 / log.seconds("start", "received");
    report.figure("bytes_per_s", bytes_per_s);
    report.figure("bytes_per_s_per_node", bytes_per_s / report.workers() as f64);
}
