package PVE::BackupProvider::Plugin::Cairn::Call;

# One run of `cairn proxmox`. It gets one request and gives one answer, and stops when this object is dropped.

use v5.36;

use IPC::Open3 qw(open3);
use JSON       qw(decode_json encode_json);

my %LEVEL_OF = ( warning => 'warn', WARN => 'warn' );

# Proxmox's daemons run in taint mode. This is for what root has configured, and for what Cairn answers.
sub untainted ($value) {
    return { map { $_ => untainted( $value->{$_} ) } keys $value->%* } if ref $value eq 'HASH';
    return [ map { untainted($_) } $value->@* ]                        if ref $value eq 'ARRAY';
    return $value                                                      if ref $value || !defined $value;
    my ($text) = $value =~ m/\A(.*)\z/xs;
    return $text;
}

sub start ( $class, $scfg, $storeid, $log = undef ) {
    my @options = map { "--config=$_" } $scfg->{'cairn-credential'} // ();

    # Tasks have a home only if a person has started them, and all should share one cache.
    local $ENV{CAIRN_CACHE_DIR} = $ENV{CAIRN_CACHE_DIR} // '/var/cache/cairn';
    my $pid = open3( my $requests, my $lines, undef, untainted( [ 'cairn', 'proxmox', $storeid, @options ] )->@* );
    return bless { pid => $pid, parent => $$, requests => $requests, lines => $lines, log => $log }, $class;
}

sub ask ( $self, $call, %arguments ) {
    local $SIG{PIPE} = 'IGNORE';
    local $/ = "\n";
    print { $self->{requests} } encode_json( { call => $call, %arguments } ), "\n";
    my @errors;
    while ( defined( my $line = readline $self->{lines} ) ) {
        chomp $line;
        my ( $word, $rest ) = $line =~ m/\A\s*(\w+):?[ ](.*)/x;
        return untainted( decode_json($rest) ) if $line =~ m/\Aanswer:[ ]/x;
        if ( $line =~ m/\Aerror:[ ]/x ) {
            push @errors, $rest;
        }
        elsif ( $self->{log} ) {
            my $level = $LEVEL_OF{ $word // q{} };
            $self->{log}->( $level ? ( $level, $rest ) : ( 'info', $line ) );
        }
    }
    die 'cairn: ' . ( $errors[0] // 'it has ended without an answer' ) . "\n";
}

sub DESTROY ($self) {
    return if $self->{parent} != $$;
    local ( $?, $!, $SIG{PIPE} ) = ( 0, 0, 'IGNORE' );
    close $self->{requests};
    1 while defined readline $self->{lines};
    waitpid $self->{pid}, 0;
    return;
}

1;
