package PVE::Storage::Custom::CairnPlugin;

# A storage that lists the backups in a Cairn cluster. It can add to them, and can neither change nor remove any.

use v5.36;

use parent qw(PVE::Storage::Plugin);

use List::Util qw(min);

use PVE::BackupProvider::Plugin::Cairn;
use PVE::BackupProvider::Plugin::Cairn::Call;

my $NEWEST_API   = 17;
my $ROOM_SECONDS = 60;
my $RETENTION    = "a hypervisor has no right to destroy backups in Cairn, so that an intruder on it can't either."
  . ' Keep all backups in Proxmox, and have the admin of Cairn set their retention with `cairn policy set`';

# By storage: its room with the time at which that was asked, and the backup that this process is making.
my ( %room, %expected );

my sub ask ( $scfg, $storeid, @request ) {
    return PVE::BackupProvider::Plugin::Cairn::Call->start( $scfg, $storeid )->ask(@request);
}

my sub listed ( $class, $scfg, $storeid, $volname ) {
    my $all = $class->list_volumes( $storeid, $scfg, ( $class->parse_volname($volname) )[2], ['backup'] );
    return ( grep { $_->{volid} eq "$storeid:$volname" } $all->@* )[0] // die "$storeid has no $volname\n";
}

my sub refuse_pruning ($rules) {
    return if !defined $rules;
    my %rules = ref $rules ? $rules->%* : map { ( split m/=/x )[ 0, 1 ] } split m/,/x, $rules;
    die "can't prune: $RETENTION\n" if grep { $_ ne 'keep-all' && $rules{$_} } keys %rules;
    return;
}

sub api (@)  { return min( PVE::Storage::APIVER(), $NEWEST_API ) }
sub type (@) { return 'cairn' }

sub plugindata (@) {
    return {
        content                => [ { backup => 1 }, { backup => 1 } ],
        features               => { 'backup-provider' => 1 },
        'sensitive-properties' => {},
        meta                   => { 'display-name' => 'Cairn' },
    };
}

sub properties (@) {
    my $about = "The file with this node's credential for Cairn. The default is /etc/cairn/credential.toml.";
    return { 'cairn-credential' => { description => $about, type => 'string', pattern => '/.+' } };
}

sub options (@) {
    return { map { $_ => { optional => 1 } } qw(cairn-credential content disable nodes prune-backups shared) };
}

sub on_add_hook ( $class, $storeid, $scfg, @ ) {
    $scfg->{shared} //= 1;
    return refuse_pruning( $scfg->{'prune-backups'} );
}

sub on_update_hook ( $class, $storeid, $changes, @ ) {
    return refuse_pruning( $changes->{'prune-backups'} );
}

sub new_backup_provider ( $class, $scfg, $storeid, $log, @ ) {
    return PVE::BackupProvider::Plugin::Cairn->new( $class, $scfg, $storeid, $log );
}

sub parse_volname ( $class, $volname, @ ) {
    my ( $name, $vmid ) = $volname =~ m/\Abackup\/(vzdump-(?:qemu|lxc)-(\d+)-[\d_-]+)\z/xa
      or die "'$volname' is no backup in Cairn\n";
    return ( 'backup', $name, $vmid, undef, undef, undef, 'cairn' );
}

sub path ( $class, $scfg, $volname, $storeid, @ ) {
    my ( $type, $name, $vmid ) = $class->parse_volname($volname);
    my $path = "cairn://$storeid/$name";
    return wantarray ? ( $path, $vmid, $type ) : $path;
}

# Every node asks every ten seconds.
sub status ( $class, $storeid, $scfg, @ ) {
    my $known = $room{$storeid};
    if ( !$known || abs( time - $known->{time} ) >= $ROOM_SECONDS ) {
        my $answer = eval { ask( $scfg, $storeid, 'room' ) } or warn "$storeid: " . ( $@ =~ s/\n\z//xr ) . "\n";
        $known = $room{$storeid} = { time => time, used => 0, free => 0, active => $answer ? 1 : 0, ( $answer // {} )->%* };
    }
    return ( $known->{used} + $known->{free}, map { int } $known->@{qw(free used active)} );
}

sub list_volumes ( $class, $storeid, $scfg, $vmid, $types, @ ) {
    return [] if !grep { $_ eq 'backup' } $types->@*;
    my $all = ask( $scfg, $storeid, list => ( vmid => defined $vmid ? int $vmid : undef ) );
    for my $item ( $all->@* ) {
        $item->@{qw(volid content format encrypted)} = ( "$storeid:backup/" . delete $item->{name}, 'backup', 'cairn', '1' );
        $item->{$_} = int $item->{$_} for qw(vmid ctime size);
    }
    return $all;
}

sub volume_size_info ( $class, $scfg, $storeid, $volname, @ ) {
    my $size = listed( $class, $scfg, $storeid, $volname )->{size};
    return wantarray ? ( $size, 'cairn', $size, undef ) : $size;
}

sub get_volume_attribute ( $class, $scfg, $storeid, $volname, $attribute, @ ) {
    return $attribute eq 'notes' ? listed( $class, $scfg, $storeid, $volname )->{notes} : undef;
}

# This spares each backup a listing of all the others.
sub expect_backup ( $class, $storeid, $volname, $get_notes ) {
    $expected{$storeid} = { $volname => $get_notes };
    return;
}

sub update_volume_attribute ( $class, $scfg, $storeid, $volname, $attribute, $value, @ ) {
    if ( $attribute eq 'protected' ) {
        die "can't protect: only the admin of Cairn can, with `cairn hold add`\n" if $value;
        die "can't unprotect: $RETENTION, or release a hold with `cairn hold release`\n";
    }
    my $get_notes = $expected{$storeid}->{$volname} // sub { listed( $class, $scfg, $storeid, $volname )->{notes} };
    return if $attribute eq 'notes' && ( $value // q{} ) eq ( $get_notes->() // q{} );
    die "a backup in Cairn never changes, and its notes are its guest's name; use the template {{guestname}}\n";
}

sub prune_backups ( $class, $scfg, $storeid, $rules, @ ) {
    refuse_pruning($rules);
    return [];
}

sub free_image (@)         { die "can't remove: $RETENTION, or remove this one with `cairn forget`\n" }
sub alloc_image (@)        { die "a storage of Cairn holds only backups\n" }
sub list_images (@)        { return [] }
sub volume_has_feature (@) { return 0 }
sub activate_storage (@)   { return 1 }
sub deactivate_storage (@) { return 1 }
sub activate_volume (@)    { return 1 }
sub deactivate_volume (@)  { return 1 }

1;
