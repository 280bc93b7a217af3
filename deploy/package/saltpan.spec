# `build` defines version, tree and scripts. The files are already built, and stay as they are.
%global __os_install_post %{nil}
%global debug_package %{nil}
%global __provides_exclude_from ^/usr/lib/saltpan/
%global _build_id_links none
%global _binary_payload w6.gzdio
%global _rpmfilename %%{NAME}-%%{VERSION}-%%{RELEASE}.%%{ARCH}.rpm

Name: saltpan
Version: %{version}
Release: 1
Summary: Shared arrays on a cluster's memory and flash
License: Apache-2.0
Requires: systemd

%description
The node, its command, and the library for C and Fortran.

%install
cp -a "%{tree}/usr" "%{buildroot}/"

%post -f %{scripts}/postinst

%preun -f %{scripts}/prerm

%files
/usr/bin/saltpan
/usr/lib/saltpan
/usr/lib/systemd/system/saltpan.service
/usr/lib/sysusers.d/saltpan.conf
/usr/lib/tmpfiles.d/saltpan.conf
/usr/libexec/saltpan
/usr/share/saltpan
%license /usr/share/doc/saltpan/copyright
