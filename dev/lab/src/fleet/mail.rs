//! A mail server's Maildirs, night by night.

use std::{fs, path::Path};

use anyhow::Result;
use fastrand::Rng;

use super::{Content, file_size, write, zipf};

const MEAN_MESSAGE_BYTES: usize = 17_000;
const MESSAGES_PER_USER: usize = 600;
/// Each night's share of a Maildir's messages.
const ARRIVE: f64 = 0.02;
const ARE_FLAGGED: f64 = 0.03;
const ARE_ARCHIVED: f64 = 0.005;
const ARE_DELETED: f64 = 0.015;

pub fn advance(root: &Path, bytes: usize, rng: &mut Rng, night: u64) -> Result<()> {
    let messages = bytes / MEAN_MESSAGE_BYTES;
    let users = messages.div_ceil(MESSAGES_PER_USER).max(2);
    let maildir = |user: usize| root.join(format!("user{user}/Maildir"));
    for user in 0..users {
        for folder in ["new", "cur", "tmp", ".Archive/cur"] {
            fs::create_dir_all(maildir(user).join(folder))?;
        }
        read_mail(&maildir(user), rng)?;
    }
    let arrivals = if night == 0 { messages } else { (messages as f64 * ARRIVE) as usize };
    for number in 0..arrivals {
        let time = 1_700_000_000 + night * 86_400 + (number * 86_400 / arrivals) as u64;
        let message = message(rng, time);
        let name = format!("{time}.M{}P{}.mail,S={}", rng.u32(..1_000_000), rng.u16(..), message.len());
        let name = if night == 0 { format!("cur/{name}:2,S") } else { format!("new/{name}") };
        write(&maildir(zipf(rng, users)).join(name), &message)?;
    }
    Ok(())
}

fn names(folder: &Path) -> Result<Vec<String>> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let mut names: Vec<String> =
        fs::read_dir(folder)?.map(|entry| entry.map(name)).collect::<Result<_, _>>()?;
    names.sort();
    Ok(names)
}

/// Does what a day of a mail client does. Flags are part of a message's name.
fn read_mail(maildir: &Path, rng: &mut Rng) -> Result<()> {
    for name in names(&maildir.join("cur"))? {
        let (path, draw) = (maildir.join("cur").join(&name), rng.f64());
        if draw < ARE_FLAGGED {
            let (unique, flags) = name.split_once(":2,").unwrap_or((&name, ""));
            let flags = if flags == "S" { "RS" } else { "S" };
            fs::rename(path, maildir.join(format!("cur/{unique}:2,{flags}")))?;
        } else if draw < ARE_FLAGGED + ARE_ARCHIVED {
            fs::rename(path, maildir.join(".Archive/cur").join(name))?;
        } else if draw < ARE_FLAGGED + ARE_ARCHIVED + ARE_DELETED {
            fs::remove_file(path)?;
        }
    }
    for name in names(&maildir.join("new"))? {
        fs::rename(maildir.join("new").join(&name), maildir.join(format!("cur/{name}:2,S")))?;
    }
    Ok(())
}

/// Headers and text. One in 25 has an attachment, a quarter of which many people get.
fn message(rng: &mut Rng, time: u64) -> Vec<u8> {
    const BASE64: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let (sender, id) = (zipf(rng, 5000), rng.u128(..));
    let mut message = format!(
        "Return-Path: <sender{sender}@example.org>\nReceived: from mx{}.example.org by mail.example.net with ESMTPS \
         id {:X}; {time}\nMessage-ID: <{id:x}@example.org>\nFrom: <sender{sender}@example.org>\nMIME-Version: 1.0\n\
         Content-Type: text/plain; charset=utf-8\n\n",
        sender % 7,
        rng.u64(..),
    )
    .into_bytes();
    let len = 2 * file_size(rng, 1.0);
    message.extend(Content::Text.bytes(rng, len));
    if rng.usize(..25) == 0 {
        let mut source = if rng.f64() < 0.25 { Rng::with_seed(zipf(rng, 1000) as u64) } else { rng.fork() };
        let len = 50 * file_size(&mut source, 1.0);
        message.extend((1..=len).map(|at| if at % 77 == 0 { b'\n' } else { BASE64[source.usize(..64)] }));
    }
    message
}
