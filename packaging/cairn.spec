# Use packaging/build-rpm, which defines cairn_version, cairn_binary and packaging.

# The files are staged in their final form, and every release of RPM can read gzip.
%global __os_install_post %{nil}
%global _build_id_links none
%global _binary_payload w6.gzdio

Name: cairn
Version: %{cairn_version}
Release: 1
Summary: Deduplicating backup store for a fleet of machines
License: MIT
Requires: bash
Requires(post): /usr/sbin/useradd

%description
The client and the storage node in one binary, with systemd units for a node,
for a nightly backup and for a journal of changed files. Only the journal runs
until you enable the others.

%install
'%{packaging}/stage' '%{cairn_binary}' '%{buildroot}'
cd '%{buildroot}/usr/share/zsh' && mv vendor-completions site-functions

%pre
# A file that was deployed while the package was away is newer than the one that the removal set aside.
[ "$1" = 1 ] || exit 0
for saved in "${DPKG_ROOT:-}"/etc/cairn/*.rpmsave; do
    [ ! -e "${saved%%.rpmsave}" ] || mv --backup=numbered "$saved" "$saved.old"
done

# The other scripts are the Debian package's, given the arguments that dpkg would give. RPM's own argument is
# the number of versions that will be left installed.
%post
# Unlike dpkg, RPM sets edited files aside at a removal. The timer that is started again must run the same jobs.
if [ "$1" = 1 ] && [ -e "${DPKG_ROOT:-}/var/lib/cairn.removed" ]; then
    for saved in "${DPKG_ROOT:-}"/etc/cairn/*.rpmsave; do
        [ ! -e "$saved" ] || mv -f "$saved" "${saved%%.rpmsave}"
    done
fi
set -- configure
%include %{packaging}/debian/postinst

%preun
[ "$1" = 0 ] || exit 0
set -- remove
%include %{packaging}/debian/prerm

%postun
[ "$1" = 0 ] || exit 0
set -- remove
%include %{packaging}/debian/postrm

%files
/usr/bin/cairn
%dir /etc/cairn
%config(noreplace) /etc/cairn/*
/usr/lib/systemd/system/cairn-*
/usr/lib/systemd/system/multi-user.target.wants/cairn-*
/usr/lib/systemd/system-shutdown/cairn-seal-root
/usr/lib/udev/rules.d/*-cairn-*.rules
/usr/share/bash-completion/completions/cairn
/usr/share/fish/vendor_completions.d/cairn.fish
/usr/share/zsh/site-functions/_cairn
%doc /usr/share/doc/cairn
%doc /usr/share/man/man1/cairn*
