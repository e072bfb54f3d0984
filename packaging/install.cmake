# What `cmake --install` copies, and the Debian package that `make package` makes of it.
include(GNUInstallDirs)

add_custom_command(
  TARGET prefixsort POST_BUILD
  COMMAND prefixsort manual > prefixsort.1
  COMMAND prefixsort completion > prefixsort.bash
  COMMAND gzip -9nf prefixsort.1
  BYPRODUCTS prefixsort.1.gz prefixsort.bash)

# The package's program uses the system's OpenSSL, so that Debian's security fixes reach it.
add_executable(packaged_prefixsort)
target_link_libraries(packaged_prefixsort PRIVATE commands)
set_target_properties(packaged_prefixsort PROPERTIES
  SYSTEM_OPENSSL ON OUTPUT_NAME prefixsort RUNTIME_OUTPUT_DIRECTORY packaged)

add_custom_command(
  OUTPUT changelog.gz
  COMMAND gzip -9n < ${CMAKE_SOURCE_DIR}/CHANGELOG.md > changelog.gz
  DEPENDS CHANGELOG.md)
add_custom_target(changelog DEPENDS changelog.gz)
add_dependencies(prefixsort changelog)

# The package takes the component `debian` in place of `standalone`. Both get the rest.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME common)
set(CPACK_INSTALL_CMAKE_PROJECTS
  ${CMAKE_BINARY_DIR} ${PROJECT_NAME} common /
  ${CMAKE_BINARY_DIR} ${PROJECT_NAME} debian /)
install(TARGETS prefixsort COMPONENT standalone)
install(TARGETS packaged_prefixsort COMPONENT debian EXCLUDE_FROM_ALL)
install(FILES ${CMAKE_BINARY_DIR}/prefixsort.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${CMAKE_BINARY_DIR}/prefixsort.bash
  DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME prefixsort)
install(FILES packaging/prefixsort-node@.service DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME prefixsort.conf)
install(FILES LICENSE TYPE DOC RENAME copyright)
install(FILES ${CMAKE_BINARY_DIR}/changelog.gz TYPE DOC)
# As in the repository, so that the manual's links work.
install(FILES README.md CHANGELOG.md LICENSE TYPE DOC)
install(DIRECTORY docs journal TYPE DOC)
foreach(folder bench src/format/legacy src/leader src/log tests/cases tests/faults tests/recorder)
  install(FILES ${folder}/README.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/${folder})
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The prefixsort authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed sorter for newline-delimited keys")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "Sorts URLs, SURTs, CDX lines and paths bytewise, on one machine or into a\nreplicated table on a cluster, and sends few bytes over the network.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION utils)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_LIST_DIR}/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
