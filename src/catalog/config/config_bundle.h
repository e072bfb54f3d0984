#pragma once

#include <map>

#include "catalog/config/cluster_file.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// A bundle is one revision of what every host needs: the cluster file and the secrets, but never the
// authority's key. cluster/edit.cpp says how the keepers agree on the next one.

using Secrets = std::map<std::string, std::string>;  // by file name

constexpr const char* kApprovalsName = "approvals";  // see cluster/approvals.h

// `cluster recover` skips so many, since keepers that it gives up may have revisions that the rest never saw.
constexpr uint64_t kRevisionsInGap = 1000;

// Whether its files match its checksum, and the rest its seal, if it has one.
bool is_intact(const pb::ConfigBundle& bundle);
// A bundle that has nothing but the seal of this one. It is stored before and after the rest, since damage
// can swallow one. Parsing merges the three.
pb::ConfigBundle seal_for(const pb::ConfigBundle& bundle);
std::string stored_form(const pb::ConfigBundle& bundle);
// Throws unless it is, and has all the secrets.
void require_whole(const pb::ConfigBundle& bundle);
// Whether a command has made and checked it. Others are files as `cluster init` or an earlier release left
// them.
bool is_from_command(const pb::ConfigBundle& bundle);
// Orders bundles by the last revision that most keepers agreed on, and then by their own.
bool outranks(const pb::ConfigBundle& one, const pb::ConfigBundle& other);
// Whether `bundle` is sure to lack a change that was confirmed in `own`, and no `cluster recover` has given
// that up. A summary shows nothing as `bundle`, but will do as `own`.
bool lacks_confirmed_change(const pb::ConfigBundle& bundle, const pb::ConfigBundle& own);
// Whether a command has made `bundle` on top of `own`, so that a node takes it from anyone.
bool replaces(const pb::ConfigBundle& bundle, const pb::ConfigBundle& own);
// Whether each has a confirmed change that the other lacks, as after machines have gone back in time.
bool are_of_two_histories(const pb::ConfigBundle& one, const pb::ConfigBundle& other);
// Says what an operator can do about that, given the names of the nodes.
std::string describe_two_histories(std::string_view some, std::string_view others);
// Whether the bundle has this text of the cluster file, or was made from it.
bool includes(const pb::ConfigBundle& bundle, std::string_view cluster_file);
// Whether the bundle is `earlier`, or was made from it. Two changes of secrets may have one text.
bool descends_from(const pb::ConfigBundle& bundle, const pb::ConfigBundle& earlier);
// The bundle after `base`, as yet unconfirmed. `edited` is the text from which `cluster` was read.
pb::ConfigBundle next_bundle(const pb::ConfigBundle& base, std::string_view edited,
                             const ClusterFile& cluster, const Secrets& secrets);
// Enough of it to compare it with another.
pb::ConfigBundle summary_of(const pb::ConfigBundle& bundle);
// As ConfigFolder::bundle, but it takes no lock and mends nothing.
pb::ConfigBundle installed_bundle(const ClusterFile& cluster);

// One copy of the cluster's folder, which is locked while this exists. It is a cache of the agreed bundle. An
// edit of its cluster file is a proposal, whatever revision that states.
class ConfigFolder {
 public:
  // Completes an install that a crash has cut short.
  explicit ConfigFolder(const Path& cluster_path);

  // The last one that was installed, whatever has been edited since. With no record of that, the files.
  const pb::ConfigBundle& bundle() const { return bundle_; }
  // The cluster file as it is on disk.
  const ClusterFile& cluster() const { return cluster_; }
  const std::string& text() const { return text_; }
  bool is_edited() const { return text_ != bundle_.cluster_file(); }
  // Release 0.6.0 raised the file's revision without a record, and 0.7.0 ran any file with a higher one.
  pb::ConfigBundle as_earlier_releases_ran_it() const;
  // A secret that is on disk, but not as it was installed.
  std::optional<Path> find_edited_secret() const;

  // Replaces the files, in one step as far as a crash can tell, and keeps their owners. An edit that the
  // bundle lacks is set aside.
  void install(const pb::ConfigBundle& bundle);
  // The same, but an edit that was made from this very bundle stays.
  void cache(const pb::ConfigBundle& bundle);
  void set_edit_aside() const;
  // Where an edit that was set aside now is. Each is reported once.
  std::optional<Path> take_unsent_edit() const;

 private:
  void read();
  void unpack(const pb::ConfigBundle& bundle);

  File lock_;
  ClusterFile cluster_;
  std::string text_;
  pb::ConfigBundle bundle_;
  bool has_record_ = false;
  bool is_as_created_ = false;  // the cluster file is still the one that `cluster init` wrote
  bool is_first_edit_ = false;  // of the file that `cluster init` wrote
  std::vector<Path> strays_;    // tokens that a copy of another folder over this one has left valid
};

// Gives a new cluster's folder a record without a bundle, so that it may be edited before the first start,
// and replaces the record of any folder that it is copied over. A local cluster's has its first bundle.
void record_creation(const ClusterFile& cluster);
void write_if_changed(const Path& path, const std::string& bytes, unsigned mode = 0600);
void write_secrets(const Path& folder, const pb::ConfigBundle& bundle);
// The cluster file, the secrets and their record.
std::vector<Path> bundle_files(const ClusterFile& cluster);
// Completes an install that a crash has cut short, which may have left a key without its certificate.
// Returns whether there was one.
bool finish_install(const ClusterFile& cluster);
// Makes the cluster file and the secrets durable, as a copy that has just been made is not.
void sync_config(const ClusterFile& cluster);
// Throws unless this process can read all the secrets.
void check_secrets(const ClusterFile& cluster);

}  // namespace prefixsort
