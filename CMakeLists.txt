cmake_minimum_required(VERSION 3.25)

set(install_hint "On Debian, run scripts/setup. docs/install.md covers other systems.")

# Sets the variable to the path that find_program or find_library gives, or stops.
function(require kind variable name)
  cmake_language(CALL find_${kind} ${variable} ${name})
  if(NOT ${variable})
    message(FATAL_ERROR "The ${kind} ${name} is missing. ${install_hint}")
  endif()
endfunction()

if(NOT CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  require(program CMAKE_CXX_COMPILER clang++-19)
endif()
project(prefixsort VERSION 0.9.0 LANGUAGES CXX)
# g++ 12 accepts the code, but compiles `co_await f(Aggregate{...})` into a double free.
if(NOT CMAKE_CXX_COMPILER_ID STREQUAL Clang OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR
    "prefixsort needs Clang 19 or later, but ${CMAKE_CXX_COMPILER} is ${CMAKE_CXX_COMPILER_ID} "
    "${CMAKE_CXX_COMPILER_VERSION}. Delete ${CMAKE_BINARY_DIR}, then build with CXX unset or set to such a "
    "compiler. ${install_hint}")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
add_compile_options(-O2 -g1 -Wall -Wextra -Wno-missing-field-initializers)
# Finds races and bad uses of memory. It is off because the program is then several times slower. Turn it on
# after a change to threads or parsers. See journal/building.md.
set(SANITIZE "" CACHE STRING "A value for -fsanitize; see scripts/sanitize")
if(SANITIZE)
  add_compile_options(-O1 -fsanitize=${SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${SANITIZE})
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()
require(program LLD ld.lld)
add_link_options(-fuse-ld=lld)
# Starting is mostly page faults, so drop what is unused and keep the static initialisers together.
add_link_options(LINKER:--gc-sections,-z,keep-text-section-prefix)
find_program(CCACHE ccache)
if(CCACHE AND NOT DEFINED ENV{CCACHE_DISABLE})
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
  # A precompiled header holds its own path, so no other checkout could use what is compiled with it.
  set(CMAKE_DISABLE_PRECOMPILE_HEADERS ON)
endif()

# The binary is copied to hosts without packages, so all but libc is linked statically.
set(libraries)
foreach(name protobuf-lite zstd lz4 deflate z xxhash sodium pcre2-8 utf8proc)
  require(library ${name}_archive lib${name}.a)
  list(APPEND libraries ${${name}_archive})
endforeach()
require(library ssl_archive libssl.a)
require(library crypto_archive libcrypto.a)
find_package(Threads REQUIRED)
require(program PROTOC protoc)

set(generated ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR}/src src/*/*.proto)
set(schema_sources)
foreach(schema ${schemas})
  string(REPLACE ".proto" ".pb" stem ${generated}/${schema})
  add_custom_command(
    OUTPUT ${stem}.cc ${stem}.h
    COMMAND ${PROTOC} -I ${CMAKE_SOURCE_DIR}/src --cpp_out=${generated} ${schema}
    DEPENDS src/${schema})
  list(APPEND schema_sources ${stem}.cc)
endforeach()
add_custom_target(schemas DEPENDS ${schema_sources})

# The status page is compiled in: each of its files becomes a string literal.
file(GLOB web_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR}/src src/http/web/*)
foreach(web_file ${web_files})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS src/${web_file})
  file(READ src/${web_file} text)
  file(CONFIGURE OUTPUT ${generated}/${web_file}.inc CONTENT "R\"web(@text@)web\"" @ONLY)
endforeach()

file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/*.cpp)
file(GLOB_RECURSE unit_tests CONFIGURE_DEPENDS src/*_test.cpp)
file(GLOB commands CONFIGURE_DEPENDS src/cli/*.cpp)
list(REMOVE_ITEM sources ${unit_tests} ${commands})

add_library(core STATIC ${sources} ${schema_sources})
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/base/checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
target_precompile_headers(core PRIVATE src/precompiled.h)
# These choose their own instruction sets, or define what it declares.
set_source_files_properties(src/base/checksum_avx2.cpp src/strings/sort_words.cpp ${schema_sources}
  PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
target_include_directories(core PUBLIC src)
target_include_directories(core SYSTEM PUBLIC ${generated})
target_compile_definitions(core PUBLIC PREFIXSORT_VERSION="${PROJECT_VERSION}")
target_link_libraries(core PUBLIC ${libraries} Threads::Threads ${CMAKE_DL_LIBS})
# OpenSSL is static too, except in a program with the property SYSTEM_OPENSSL, and under sanitizers, which
# can tell its code from ours only in a shared library.
set(system_openssl $<BOOL:$<TARGET_PROPERTY:SYSTEM_OPENSSL>>)
if(SANITIZE)
  set(system_openssl 1)
endif()
target_link_libraries(core INTERFACE
  $<IF:${system_openssl},ssl,${ssl_archive}> $<IF:${system_openssl},crypto,${crypto_archive}>)

function(use_core target)
  target_link_libraries(${target} PUBLIC core ${ARGN})
  target_precompile_headers(${target} REUSE_FROM core)
endfunction()

add_library(commands OBJECT ${commands})
use_core(commands)
add_executable(prefixsort)
target_link_libraries(prefixsort PRIVATE commands)

# The real leader on simulated nodes, for tests and a benchmark.
file(GLOB simulation_sources CONFIGURE_DEPENDS tests/simulation/*.cpp)
list(FILTER simulation_sources EXCLUDE REGEX "_test\\.cpp$")
add_library(simulation STATIC ${simulation_sources})
use_core(simulation)
target_include_directories(simulation PUBLIC tests)

# One test program a folder, so that a change relinks little.
# GoogleTest is linked by name, so that building the program alone does not need it.
enable_testing()
include(GoogleTest)
add_custom_target(unit_tests)
file(GLOB folders RELATIVE ${CMAKE_SOURCE_DIR} src/*)
foreach(path ${folders} tests/simulation)
  get_filename_component(folder ${path} NAME)
  file(GLOB_RECURSE folder_tests CONFIGURE_DEPENDS ${path}/*_test.cpp)
  if(folder_tests)
    add_executable(${folder}_test ${folder_tests})
    use_core(${folder}_test gtest_main gtest)
    add_dependencies(unit_tests ${folder}_test)
    # Each test is a process of its own, so that a folder's long ones run side by side.
    gtest_discover_tests(${folder}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
      PROPERTIES LABELS ${folder})
  endif()
endforeach()
target_link_libraries(simulation_test PRIVATE simulation)

# Each C++ file in bench/ or tests/tools/ is a program of its own.
file(GLOB programs CONFIGURE_DEPENDS bench/*.cpp tests/tools/*.cpp)
foreach(program ${programs})
  get_filename_component(name ${program} NAME_WE)
  add_executable(${name} ${program})
  use_core(${name})
endforeach()
target_include_directories(local_sort_bench SYSTEM PRIVATE bench/no_openmp)
target_link_libraries(simulate_scale PRIVATE simulation)

# scripts/fuzz builds these for itself. Here they are kept compiling, and get their flags for the linters.
file(GLOB fuzz_sources CONFIGURE_DEPENDS tests/fuzz/*.cpp)
add_library(fuzz_targets OBJECT ${fuzz_sources})
use_core(fuzz_targets)

# The fault harness preloads this into each node, and so into its etcd, which has no sanitizer.
add_library(disk_shim SHARED tests/faults/disk_shim.cpp)
target_compile_options(disk_shim PRIVATE -fno-sanitize=all)
target_link_options(disk_shim PRIVATE -fno-sanitize=all)

include(packaging/install.cmake)
