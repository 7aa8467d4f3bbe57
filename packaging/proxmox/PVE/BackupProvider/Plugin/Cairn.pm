package PVE::BackupProvider::Plugin::Cairn;

# Passes the calls of Proxmox's backups and restores on to `cairn proxmox`, which makes every decision.

use v5.36;

use parent qw(PVE::BackupProvider::Plugin::Base);

use JSON qw(decode_json encode_json);

use PVE::BackupProvider::Plugin::Cairn::Call;

my sub slurp ($path) {
    open my $file, '<:raw', $path or die "can't open $path: $!\n";
    my $bytes = do { local $/ = undef; readline $file };
    close $file or die "can't read $path: $!\n";
    return $bytes // q{};
}

my sub start ($self) {
    return PVE::BackupProvider::Plugin::Cairn::Call->start( $self->@{qw(scfg storeid log)} );
}

my sub guest ( $self, $vmid, $config, $info ) {
    my $limit = int( $info->{'bandwidth-limit'} // 0 );
    my %given = $info->%{qw(firewall-config guest-uid cluster-id)};
    return { %given, vmid => int $vmid, archive => $self->{archive}, config => $config, 'bandwidth-limit' => $limit };
}

# A container is saved from a child process, so the outcome goes through a file that its parent has open.
my sub note_outcome ( $self, $saved ) {
    syswrite $self->{outcome}, encode_json( { $saved->%{qw(size notes)} } ) or die "can't note the outcome: $!\n";
    return;
}

my sub outcome_in ($file) {
    my $text;
    return $file && sysseek( $file, 0, 0 ) && sysread( $file, $text, -s $file ) ? decode_json($text) : {};
}

# The backup stays mounted for as long as the result is kept.
my sub opened ( $self, $volname ) {
    return $self->{opened} if $self->{opened} && $self->{opened}->{volname} eq $volname;
    my ( $call, $name ) = ( start($self), ( $self->{plugin}->parse_volname($volname) )[1] );
    return { $call->ask( open => ( archive => $name ) )->%*, call => $call, volname => $volname };
}

sub new ( $class, $plugin, $scfg, $storeid, $log, @ ) {
    return bless { plugin => $plugin, scfg => $scfg, storeid => $storeid, log => $log }, $class;
}

sub provider_name (@)          { return 'Cairn' }
sub job_init (@)               { return }
sub job_cleanup (@)            { return }
sub backup_handle_log_file (@) { return }

sub backup_init ( $self, $vmid, $kind, $time, @ ) {
    $self->{archive} = start($self)->ask( name => ( vmid => int $vmid, kind => $kind, time => int $time ) )->{archive};
    open my $outcome, '+>', undef or die "can't make a temporary file: $!\n";    ## no critic (RequireBriefOpen)
    $self->{outcome} = $outcome;
    $self->{plugin}->expect_backup( $self->{storeid}, "backup/$self->{archive}", sub { outcome_in($outcome)->{notes} } );
    return { 'archive-name' => $self->{archive} };
}

sub backup_cleanup ( $self, @ ) {
    delete $self->{container};
    my $saved = outcome_in( delete $self->{outcome} );
    return { stats => { 'archive-size' => int( $saved->{size} // 0 ) } };
}

sub backup_get_mechanism ( $self, $vmid, $kind, @ ) {
    return $kind eq 'qemu' ? 'nbd' : 'directory';
}

sub backup_vm_query_incremental ( $self, $vmid, $volumes, @ ) {
    my %sizes = map { $_ => int( $volumes->{$_}->{size} // 0 ) } keys $volumes->%*;
    return start($self)->ask( plan => ( vmid => int $vmid, sizes => \%sizes ) );
}

sub backup_vm ( $self, $vmid, $config, $volumes, $info, @ ) {
    my $guest = guest( $self, $vmid, $config, $info );
    $_->{size} = int $_->{size} for values $volumes->%*;
    return note_outcome( $self, start($self)->ask( save_machine => ( guest => $guest, volumes => $volumes ) ) );
}

# Only root may hold the key. So Cairn starts here, and the container's root gets no more than its pipes.
sub backup_container_prepare ( $self, @ ) {
    $self->{container} = start($self);
    return;
}

sub backup_container ( $self, $vmid, $config, $excludes, $info, @ ) {
    my %ids       = map { $_ => slurp("/proc/self/$_") } qw(uid_map gid_map);
    my $is_mapped = $self->{container}->{parent} != $$;
    my $saved     = $self->{container}->ask(
        save_container => (
            guest     => guest( $self, $vmid, $config, $info ),
            directory => $info->{directory},
            excludes  => $excludes // [],
            ids       => $is_mapped ? \%ids : undef,
        )
    );
    return note_outcome( $self, $saved );
}

sub restore_get_mechanism ( $self, $volname, @ ) {
    return $volname =~ m/\Abackup\/vzdump-qemu-/x ? qw(qemu-img qemu) : qw(directory lxc);
}

sub archive_get_guest_config ( $self, $volname, @ ) {
    my $opened = opened( $self, $volname );
    return slurp( $opened->{config} );
}

sub archive_get_firewall_config ( $self, $volname, @ ) {
    my $opened = opened( $self, $volname );
    return $opened->{firewall} && slurp( $opened->{firewall} );
}

sub restore_vm_init ( $self, $volname, @ ) {
    my $disks = ( $self->{opened} = opened( $self, $volname ) )->{disks};
    return { map { $_ => { size => int $disks->{$_}->{size} } } keys $disks->%* };
}

sub restore_vm_volume_init ( $self, $volname, $device, @ ) {
    my $disk = ( $self->{opened} = opened( $self, $volname ) )->{disks}->{$device};
    return { 'qemu-img-path' => $disk->{path} // die "$volname has no disk $device\n" };
}

sub restore_vm_volume_cleanup (@) { return }

sub restore_vm_cleanup ( $self, @ ) {
    delete $self->{opened};
    return;
}

sub restore_container_init ( $self, $volname, @ ) {
    return { 'archive-directory' => ( $self->{opened} = opened( $self, $volname ) )->{root} };
}

sub restore_container_cleanup ( $self, @ ) {
    return $self->restore_vm_cleanup();
}

1;
