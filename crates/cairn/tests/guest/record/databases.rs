//! PostgreSQL and MariaDB are saved exactly from each stack, whatever happens to it. Each test takes minutes, and prints
//! what each backup has read: `cargo test -p cairn --test guest record -- --include-ignored --nocapture`.

use anyhow::Result;
use cairn_guest::Host;

use super::{CHECKSUMS, ENCRYPT, back_up, format_for_good, host_with_units, restored_checksums};

/// Shell functions. Each table has about 35 MiB. MariaDB writes past the page cache, and PostgreSQL through it.
const DATABASES: &str = r#"
PATH=$PATH:$(echo /usr/lib/postgresql/*/bin)
pg() { psql -qAt -h /tmp -U postgres "$@"; }
my() { mariadb -N --socket=/tmp/my -e "$1"; }
options='--no-defaults --user=mysql --datadir=/data/my --innodb-log-file-size=16M --innodb-flush-method=O_DIRECT'
start() {
    rm -f /data/pg/postmaster.pid /tmp/.s.PGSQL.*
    systemd-run --unit=pg --uid=postgres -p KillMode=mixed postgres -D /data/pg -k /tmp -c max_wal_size=8MB -c min_wal_size=2MB -c autovacuum=off
    systemd-run --unit=my mariadbd $options --socket=/tmp/my
    until pg -c 'select 1' && my 'select 1'; do systemctl is-active pg; systemctl is-active my; sleep 1; done
}
create() {
    install -d -o postgres /data/pg
    setpriv --reuid=postgres initdb --no-sync --no-locale --wal-segsize=1 /data/pg & mariadb-install-db $options; wait $!
    start
    pg -c "create table t with (fillfactor = 50) as select n id, repeat(md5(n::text), 50) body from generate_series(1, 9000) n" &
    my "create table test.t (id int primary key, body varchar(7000)) select seq id, repeat(md5(seq), 200) body from test.seq_1_to_4400"
    wait $!; pg -c 'vacuum freeze t'; flush
}
flush() { pg -c checkpoint; my 'flush tables test.t for export'; }
# It changes a row in 2% of the pages.
change() {
    pg -c "update t set body = md5(random()::text) where id in ($(shuf -n 90 -i 1-9000 | paste -sd,))"
    my "update test.t set body = repeat(md5(rand()), 200) where id in ($(shuf -n 44 -i 1-4400 | paste -sd,))"
    flush
}
"#;

const MIRROR: &str =
    "mdadm --create /dev/md/data --run --level=1 --raid-devices=2 --assume-clean /dev/vd[bc]";
const FAIL_DISK: &str = "mdadm /dev/md/data --fail /dev/vdb";
const MOVE: &str =
    "vgextend vg /dev/vde; pvmove --interval 1 $(pvs --noheadings -o pv_name | head -n 1) /dev/vde";

struct Stack<'a> {
    make: &'a str,
    device: &'a str,
    file_system: &'a str,
    has_snapshots: bool,
    /// Each is done while the databases write.
    upheavals: &'a [&'a str],
}

impl Stack<'_> {
    /// The databases stand still until the moment to save has been caught, so that its files are known. Returns the
    /// share of the two tables that was read, or a little more.
    fn save(&self, host: &Host, after: &str) -> Result<f64> {
        let sums = host.sh(&format!("systemctl kill --signal=STOP pg my; sync; cd /data; {CHECKSUMS}"))?;
        let sizes = |filter: &str| -> Result<f64> {
            Ok(host
                .sh(&format!("find /data -type f {filter} -printf '%s\\n'"))?
                .lines()
                .flat_map(str::parse::<f64>)
                .sum())
        };
        let (tables, small) = (sizes("-size +32M")?, sizes("-size -33M -cnewer /root/saved")?);
        host.sh("touch /root/saved; sync")?;
        let go_on = "systemctl kill --signal=CONT pg my";
        let job = if self.has_snapshots {
            format!("snapshot = true\nafter_snapshot = '{go_on}'")
        } else {
            format!("after = '{go_on}'")
        };
        let read = back_up(host, "/data", &job)? as f64;
        assert!(restored_checksums(host, "/data")? == sums, "the restore differs after {after}");
        let share = (read - small) / tables;
        eprintln!(
            "{}, after {after}: read {read} bytes, which is {share:.3} of the tables and the changed small files",
            self.device
        );
        Ok(share)
    }

    fn live_through_everything(&self) -> Result<()> {
        let Some(host) = host_with_units()? else { return Ok(()) };
        let sh = |script: &str| host.sh(&format!("{DATABASES}\n{script}"));
        // The rows repeat themselves, which spares the emulator but makes long chunks. So about half is read.
        let expect_gain = |after: &str| {
            assert!(self.save(&host, after)? < 0.8, "the record should have spared much after {after}");
            anyhow::Ok(())
        };
        host.sh(&format!("{}; udevadm settle", self.make))?;
        format_for_good(&host, &format!("{} -L data", self.file_system), self.device, "/data")?;
        sh("touch /root/saved; create")?;
        self.save(&host, "their making")?;
        for upheaval in ["true"].iter().chain(self.upheavals) {
            sh(&format!("change & {upheaval}; wait $!"))?;
            expect_gain(upheaval)?;
        }
        sh("change")?;
        host.restart()?;
        sh("start")?;
        self.save(&host, "a clean restart")?;
        sh("change")?;
        host.cut_power()?;
        sh("start")?;
        self.save(&host, "a power cut")?;
        let mount = "mdadm --incremental --run --scan; udevadm settle; vgchange --activate y; mount --mkdir LABEL=data /data";
        let unlock = if self.make == ENCRYPT { ENCRYPT } else { "" };
        host.restart_after_rescue(&format!("{DATABASES}\n{unlock}\n{mount}; start; change"))?;
        sh("start")?;
        self.save(&host, "another system's use")?;
        sh("change")?;
        expect_gain("all that")
    }
}

#[test]
#[ignore = "it takes minutes"]
fn on_a_mirror() -> Result<()> {
    Stack {
        make: MIRROR,
        device: "/dev/md/data",
        file_system: "ext4",
        has_snapshots: false,
        upheavals: &[FAIL_DISK],
    }
    .live_through_everything()
}

#[test]
#[ignore = "it takes minutes"]
fn on_parity() -> Result<()> {
    let make =
        "mdadm --create /dev/md/data --run --level=5 --raid-devices=3 --chunk=64 --assume-clean /dev/vd[bcd]
        echo options md_mod start_dirty_degraded=1 >/etc/modprobe.d/raid.conf";
    Stack { make, device: "/dev/md/data", file_system: "xfs", has_snapshots: false, upheavals: &[FAIL_DISK] }
        .live_through_everything()
}

#[test]
#[ignore = "it takes minutes"]
fn on_an_encrypted_disk() -> Result<()> {
    Stack {
        make: ENCRYPT,
        device: "/dev/mapper/secret",
        file_system: "ext4",
        has_snapshots: false,
        upheavals: &[],
    }
    .live_through_everything()
}

#[test]
#[ignore = "it takes minutes"]
fn from_thick_snapshots_on_a_mirror() -> Result<()> {
    let make = &format!("{MIRROR}; vgcreate vg /dev/md/data; lvcreate --size 600m --name thick vg");
    Stack {
        make,
        device: "/dev/vg/thick",
        file_system: "xfs",
        has_snapshots: true,
        upheavals: &[FAIL_DISK, MOVE],
    }
    .live_through_everything()
}

#[test]
#[ignore = "it takes minutes"]
fn from_thin_snapshots_on_stripes() -> Result<()> {
    let make = "vgcreate vg /dev/vd[bc]; lvcreate --stripes 2 --size 800m --thin vg/pool --virtualsize 400m --name thin";
    Stack { make, device: "/dev/vg/thin", file_system: "ext4", has_snapshots: true, upheavals: &[MOVE] }
        .live_through_everything()
}
