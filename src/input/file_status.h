#pragma once

#include <cstdint>
#include <string>

#include "input/input_file.h"

// What it takes for a file's status to tell whether its bytes have changed. See journal/digest-cache.md.
namespace prefixsort {

// Makes sure that any change from now on sets the file's times, on a file system that can. False if it fails.
bool await_writers(const InputFile& file);

// Names the present mount of a device, and no other since the machine was made. Empty unless the file system
// is ext4 or XFS: others may cache times, or not set them for a mapping.
std::string mount_of(uint64_t device);

[[noreturn]] void refuse_changed(std::string_view name);

}  // namespace prefixsort
