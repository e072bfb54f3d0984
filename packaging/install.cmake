# What `cmake --install` copies, and the Debian package that `make package` makes of it.
include(GNUInstallDirs)

add_custom_command(
  TARGET prefixsort POST_BUILD
  COMMAND prefixsort manual > prefixsort.1
  COMMAND prefixsort completion > prefixsort.bash
  COMMAND gzip -9nf prefixsort.1
  BYPRODUCTS prefixsort.1.gz prefixsort.bash)

install(TARGETS prefixsort)
install(FILES ${CMAKE_BINARY_DIR}/prefixsort.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${CMAKE_BINARY_DIR}/prefixsort.bash
  DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME prefixsort)
install(FILES packaging/prefixsort-node@.service packaging/prefixsort-etcd@.service
  DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME prefixsort.conf)
install(FILES LICENSE TYPE DOC RENAME copyright)
install(DIRECTORY docs/ TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The prefixsort authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed sorter for newline-delimited keys")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "Sorts URLs, SURTs, CDX lines and paths bytewise, on one machine or into a\nreplicated table on a cluster, and sends few bytes over the network.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION utils)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.36)")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_LIST_DIR}/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
