#pragma once

#include <map>
#include <string>

#include "protocol/messages.pb.h"

namespace prefixsort {

// Gives each `--local` file to one node, though several may see it: those of one host, or all that mount it.
class FileOwners {
 public:
  // Empties the listing if an earlier node has listed the very same files. Throws kBadInput if that node has
  // only some of them. A node may claim again.
  void claim(const std::string& node, pb::ListedInput& listed);
  // For a listing whose samples went to an earlier leader.
  void inherit(const std::string& node, const pb::FileListing& listing);

 private:
  struct Owner {
    std::string node;
    uint64_t fingerprint = 0;
  };

  std::map<uint64_t, Owner> by_sample_;
  std::map<uint64_t, std::string> inherited_;  // by the fingerprint of their times of change
};

}  // namespace prefixsort
