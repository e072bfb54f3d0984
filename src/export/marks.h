#pragma once

#include <cstdint>
#include <string>

// A *mark* is an empty file with a random number in its name. Nodes that find the same one see the same
// storage, or a copy of it that was made since. A `folder` here may be an S3 prefix, and ends with a slash.
// All of these throw if the storage cannot be reached.
namespace prefixsort {

std::string mark_name(uint64_t mark);
// Durably. Makes the folder if there is none.
void put_mark(const std::string& folder, uint64_t mark);
bool has_mark(const std::string& folder, uint64_t mark);
void remove_mark(const std::string& folder, uint64_t mark);
// A store that answers has every prefix.
bool has_folder(const std::string& folder);

}  // namespace prefixsort
