#pragma once

#include <map>

#include "catalog/config/cluster_file.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// A bundle is one revision of what every host needs: the cluster file and the secrets, but never the
// authority's key. cluster/edit.cpp says how the keepers agree on the next one.

using Secrets = std::map<std::string, std::string>;  // by file name

// Whether its files match its checksum.
bool is_intact(const pb::ConfigBundle& bundle);
// Of two bundles, hosts keep the one that outranks the other.
bool outranks(const pb::ConfigBundle& one, const pb::ConfigBundle& other);
// Whether the bundle has this text of the cluster file, or was made from it.
bool includes(const pb::ConfigBundle& bundle, std::string_view cluster_file);
// The bundle after `base`, as yet unconfirmed. `edited` is the text from which `cluster` was read.
pb::ConfigBundle next_bundle(const pb::ConfigBundle& base, std::string_view edited,
                             const ClusterFile& cluster, const Secrets& secrets);
pb::ConfigBundle without_files(pb::ConfigBundle bundle);

// One host's copy of the cluster's folder, which is locked while this exists.
class ConfigFolder {
 public:
  // Completes an install that a crash has cut short.
  explicit ConfigFolder(const Path& cluster_path);

  // The last one that was installed, whatever has been edited since. With no record of that, the files.
  const pb::ConfigBundle& bundle() const { return bundle_; }
  bool has_record() const { return has_record_; }
  // Whether the cluster file is still the one that `cluster init` wrote.
  bool is_as_created() const { return is_as_created_; }
  // The cluster file as it is on disk.
  const ClusterFile& cluster() const { return cluster_; }
  const std::string& text() const { return text_; }
  bool is_edited() const { return text_ != bundle_.cluster_file(); }
  // The text that the cluster file was edited from, which is empty for that of `cluster init`.
  std::optional<std::string> before_edit() const {
    return is_edited() ? bundle_.cluster_file() : before_unrecorded_edit_;
  }
  // A secret that is on disk, but not as it was installed.
  std::optional<Path> find_edited_secret() const;

  // Replaces the files, in one step as far as a crash can tell, and keeps their owners. An edit that the
  // bundle lacks is set aside.
  void install(const pb::ConfigBundle& bundle);
  // The same, but leaves the cluster file as it is, which is then an edit of the bundle's.
  void install_under_edit(const pb::ConfigBundle& bundle);
  void set_edit_aside() const;
  // Where an edit that was set aside now is. Each is reported once.
  std::optional<Path> take_unsent_edit() const;

  // Records the claim, unless that revision or a later one has been claimed. Returns the one that stands.
  pb::ConfigClaim claim(const pb::ConfigClaim& wanted) const;

 private:
  void read();
  void unpack(const pb::ConfigBundle& bundle);

  File lock_;
  ClusterFile cluster_;
  std::string text_;
  pb::ConfigBundle bundle_;
  bool has_record_ = false;
  bool is_as_created_ = false;
  // For an edit of the file that `cluster init` wrote, or one that raised the revision.
  std::optional<std::string> before_unrecorded_edit_;
  std::vector<Path> strays_;  // tokens that a copy of another folder over this one has left valid
};

// Gives a new cluster's folder a record without a bundle, so that it may be edited before the first start,
// and replaces the record of any folder that it is copied over.
void record_creation(const ClusterFile& cluster);
// The files that a ConfigFolder's bundle is read from, once there is a record.
std::vector<Path> bundle_files(const ClusterFile& cluster);
// Completes an install that a crash has cut short, which may have left a key without its certificate.
// Returns whether there was one.
bool finish_install(const ClusterFile& cluster);
// Makes the cluster file and the secrets durable, as a copy that has just been made is not.
void sync_config(const ClusterFile& cluster);
// Throws unless this process can read all the secrets.
void check_secrets(const ClusterFile& cluster);

}  // namespace prefixsort
