//! One file for each subcommand, with its `Args` and its `run`.

mod audit;
mod backup;
mod check;
mod check_mirror;
mod code;
mod completions;
mod convert_backup_conf;
mod demo;
mod dev;
mod diff;
mod dump;
mod erase;
mod find;
mod forget;
mod gc;
mod hold;
mod host;
mod index;
mod init;
mod job;
mod level;
mod ls;
mod man_pages;
mod mirror;
mod mount;
mod node;
mod operator;
mod policy;
mod recover;
mod restore;
mod run;
mod seal;
mod serve;
mod serve_nbd;
mod snapshots;
mod status;
mod task;
mod undelete;
mod vm;
mod watch_writes;

use cairn_core::Result;

use crate::{context::Context, exit::Exit, mirrors::FromMirror};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Back up files and folders, or the output of a command
    Backup(Box<backup::Args>),
    /// Run this host's jobs, from /etc/cairn/jobs.toml
    Run(run::Args),
    /// Back up and restore virtual machines
    #[command(subcommand)]
    Vm(vm::Args),
    /// Recreate a snapshot's files beneath a folder
    Restore(restore::Args),
    /// List snapshots, oldest first
    Snapshots(snapshots::Args),
    /// Show how a host's recurring backups have gone
    Job(job::Args),
    /// List a folder of a snapshot
    Ls(ls::Args),
    /// Show which snapshots hold a file, and when it changed
    Find(find::Args),
    /// Show what changed between two snapshots
    Diff(diff::Args),
    /// Write a file of a snapshot to standard output, or a folder as tar
    Dump(dump::Args),
    /// Show a snapshot as a read-only file system, until interrupted
    Mount(mount::Args),
    /// Export a saved disk read-only over NBD, until interrupted. A guest can boot from it
    ServeNbd(serve_nbd::Args),
    /// Let customers, panels and operators browse and restore, by a JSON API and web pages
    Serve(serve::Args),
    /// Check that every snapshot is whole and every index entry is readable
    Check {
        #[command(flatten)]
        args: check::Args,
        #[command(flatten)]
        extent: check::Extent,
        #[command(flatten)]
        from: FromMirror,
    },
    /// Look into the shared index of chunks
    #[command(subcommand)]
    Index(index::Args),

    /// Drop snapshots, by id or by retention rules
    Forget(forget::Args),
    /// Bring back forgotten snapshots, or list those that can be
    Undelete(undelete::Args),
    /// Take a customer's files out of all of a host's snapshots
    Erase(erase::Args),
    /// Keep snapshots from being forgotten or expired
    #[command(subcommand)]
    Hold(hold::Args),
    /// Free the space that no snapshot needs, and wait for that
    Gc(gc::Args),
    /// List or cancel collections, pushes and fills
    #[command(subcommand)]
    Task(task::Args),
    /// Show or set what the cluster expires and collects by itself
    Policy(policy::Args),
    /// Keep a second copy in S3 or a folder, or fill a new cluster from one (admin only)
    #[command(subcommand)]
    Mirror(mirror::Args),

    /// Show the cluster's health, capacity and backlog, and the hosts that need a look
    Status(status::Args),
    /// Enrol, list, limit, revoke and remove hosts
    Host(host::Args),
    /// Add, list and revoke limited credentials, so that the admin's can stay offline
    Operator(operator::Args),
    /// Show who enrolled, revoked, forgot, read or changed what, and when
    Audit(audit::Args),
    /// Run a node, or add, list and remove nodes
    Node(node::Args),
    /// Show or change the erasure code
    Code(code::Args),
    /// Show, hold or raise the format level during an upgrade
    Level(level::Args),
    /// Make a new cluster: the admin's credential and the first node's folder
    Init(init::Args),
    /// Make a new ledger from the nodes' disks, after most of its voters are gone for good (admin only)
    Recover(recover::Args),
    /// Run a cluster on this machine, with a process for each node
    Dev(dev::Args),
    /// Start a throwaway cluster, back up from several hosts at once, restore and compare
    Demo(demo::Args),
    /// Print a completion script for a shell
    Completions(completions::Args),
    /// Write a man page for each command
    ManPages(man_pages::Args),
    /// Keep a journal of changed files, so that backups look only at those
    WatchWrites(watch_writes::Args),
    /// Prove that a restart was clean. The packaged units do this
    #[command(hide = true, subcommand)]
    Seal(seal::Step),
    /// Turn an early release's backup.conf into a file of jobs. The package does this
    #[command(hide = true)]
    ConvertBackupConf(convert_backup_conf::Args),
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<Exit> {
        match self {
            Self::Backup(args) => backup::run(*args, context).await,
            Self::Run(args) => run::run(args, context).await,
            Self::Vm(args) => vm::run(args, context).await,
            Self::Restore(args) => restore::run(args, context).await,
            Self::Snapshots(args) => snapshots::run(args, context).await,
            Self::Job(args) => job::run(args, context).await,
            Self::Ls(args) => ls::run(args, context).await,
            Self::Find(args) => find::run(args, context).await,
            Self::Diff(args) => diff::run(args, context).await,
            Self::Dump(args) => dump::run(args, context).await,
            Self::Serve(args) => serve::run(args, context).await,
            Self::Mount(args) => mount::run(args, context).await,
            Self::ServeNbd(args) => serve_nbd::run(args, context).await,
            Self::Check { args, from: FromMirror { mirror: Some(url) }, .. } => {
                check_mirror::run(&url, args, context).await
            }
            Self::Check { args, extent, .. } => check::run(args, extent, context).await,
            Self::Index(args) => index::run(args, context).await,

            Self::Forget(args) => forget::run(args, context).await,
            Self::Erase(args) => erase::run(args, context).await,
            Self::Undelete(args) => undelete::run(args, context).await,
            Self::Hold(args) => hold::run(args, context).await,
            Self::Task(args) => task::run(args, context).await,
            Self::Gc(args) => gc::run(args, context).await,
            Self::Policy(args) => policy::run(args, context).await,
            Self::Mirror(args) => mirror::run(args, context).await,

            Self::Status(args) => status::run(args, context).await,
            Self::Host(args) => host::run(args, context).await,
            Self::Operator(args) => operator::run(args, context).await,
            Self::Audit(args) => audit::run(args, context).await,
            Self::Node(args) => node::run(args, context).await,
            Self::Code(args) => code::run(args, context).await,
            Self::Level(args) => level::run(args, context).await,
            Self::Init(args) => init::run(args, context).await,
            Self::Recover(args) => recover::run(args, context).await,
            Self::Dev(args) => dev::run(args, context).await,
            Self::Demo(args) => demo::run(args, context).await,
            Self::Completions(args) => completions::run(args),
            Self::ManPages(args) => man_pages::run(args),
            Self::Seal(step) => seal::run(step),
            Self::WatchWrites(args) => watch_writes::run(args).await,
            Self::ConvertBackupConf(args) => convert_backup_conf::run(args),
        }
    }

    /// Goes on in a process that can be abandoned, if the command may need that. Call it before any thread is started.
    pub fn start_supervisor(&self) {
        let is_needed = match self {
            Self::Backup(args) => args.needs_supervisor(),
            Self::Run(args) => args.needs_supervisor(),
            _ => false,
        };
        // A host that is short of processes still gets its backup.
        if is_needed && let Err(error) = cairn_sys::supervise(backup::report_as_main_process) {
            tracing::warn!(%error, "going on without a supervisor");
        }
    }

    pub fn is_backup(&self) -> bool {
        matches!(self, Self::Backup(_) | Self::Run(_) | Self::Vm(vm::Args::Backup(_) | vm::Args::Keep))
    }

    /// Whether the command runs a node or the API, which take every core and log what they do.
    pub fn is_server(&self) -> bool {
        self.is_node() || matches!(self, Self::Serve(args) if args.runs_server())
    }

    pub fn is_node(&self) -> bool {
        matches!(self, Self::Node(args) if args.runs_node())
    }
}
