#!/usr/bin/perl -T

# Calls the plug-in for a test. Each line of input names a method with its arguments, and gets one line of output.

use v5.36;

use JSON  qw(decode_json encode_json);
use POSIX ();

use PVE::Storage;

my $PLUGIN = 'PVE::Storage::Custom::CairnPlugin';
my ( $SYS_UNSHARE, $CLONE_NEWUSER ) = ( ( POSIX::uname() )[4] eq 'x86_64' ? 272 : 97, 0x1000_0000 );

# The test vouches for its own path.
local ( $ENV{PATH} ) = $ENV{PATH} =~ m/(.*)/x;
delete local @ENV{qw(IFS CDPATH ENV BASH_ENV)};
STDOUT->autoflush(1);

my $provider = $PLUGIN->new_backup_provider( {}, 'cairn', sub ( $level, $text ) { say {*STDERR} "$level: $text" } );

# As Proxmox does, this runs the container's backup in a child process that is the container's root.
sub as_container ( $first_id, @arguments ) {
    my $child = fork // die "can't fork: $!\n";
    if ( !$child ) {
        syscall $SYS_UNSHARE, $CLONE_NEWUSER;
        kill 'STOP', $$;
        my $is_saved = eval {
            ( POSIX::setgid(0) && POSIX::setuid(0) ) or die "can't become the container's root: $!\n";
            if ( open my $key, '<', $ENV{CAIRN_CONFIG} ) {
                close $key;
                die "the container's root can read the key\n";
            }
            $provider->backup_container(@arguments);
            1;
        } or print {*STDERR} "$@";
        POSIX::_exit( $is_saved ? 0 : 1 );
    }
    waitpid $child, POSIX::WUNTRACED;
    for my $name (qw(uid_map gid_map)) {
        open my $map, '>', "/proc/$child/$name" or die "can't open $name: $!\n";
        print {$map} "0 $first_id 65536\n";
        close $map or die "can't write $name: $!\n";
    }
    kill 'CONT', $child;
    waitpid $child, 0;
    die "the container's backup has failed\n" if $?;
    return;
}

while ( defined( my $line = readline STDIN ) ) {
    my ( $target, $method, @arguments ) = decode_json($line)->@*;
    ($method) = $method =~ m/(.*)/x;
    my $callee  = $target eq 'storage' ? $PLUGIN : $provider;
    my $results = eval { [ $target eq 'container' ? as_container(@arguments) : $callee->$method(@arguments) ] };
    say encode_json( $results ? { results => $results } : { error => "$@" } );
}
