package disk

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Version describes the current content of an object. The zero value means that
// the object does not exist.
type Version struct {
	// Index is the log entry that wrote the content.
	Index    uint64
	Size     uint32
	Digest   Digest
	bodyKind byte
}

// Exists reports whether v describes an object.
func (v Version) Exists() bool { return v.Index != 0 }

func encodeVersion(version Version) []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, 32), version.Index)
	value = append(binary.BigEndian.AppendUint32(value, version.Size), version.bodyKind)
	return append(value, version.Digest[:]...)
}

func decodeVersion(value []byte) Version {
	return Version{
		Index: binary.BigEndian.Uint64(value), Size: binary.BigEndian.Uint32(value[8:]),
		bodyKind: value[12], Digest: Digest(value[13:]),
	}
}

// Object is a named Version. Listings leave Body nil.
type Object struct {
	Name    string
	Version Version
	Body    []byte
}

// GetVersion returns the applied version of an object.
func (s *Shard) GetVersion(name string) (Version, error) {
	if object, isCached := s.disk.cache.GetIfPresent(name); isCached {
		return object.Version, nil
	}
	return s.loadVersion(name)
}

func (s *Shard) loadVersion(name string) (Version, error) {
	value, err := readValue(s.disk.database, s.encodeKey(kindVersion, name))
	if err != nil || value == nil {
		return Version{}, err
	}
	return decodeVersion(value), nil
}

// GetObject returns the applied version of an object, with its body unless its
// digest is cachedDigest.
func (s *Shard) GetObject(name string, cachedDigest Digest) (Object, error) {
	if object, isCached := s.disk.cache.GetIfPresent(name); isCached {
		if object.Version.Digest == cachedDigest {
			object.Body = nil
		}
		return object, nil
	}
	object, err := s.loadObject(name, cachedDigest)
	// A read never waits for a write in order to fill the cache.
	if object.Body != nil && s.mutex.TryLock() {
		defer s.mutex.Unlock()
		if current, err := s.GetVersion(name); err == nil && current == object.Version {
			s.disk.cache.Set(name, object)
		}
	}
	return object, err
}

func (s *Shard) loadObject(name string, cachedDigest Digest) (Object, error) {
	var missingIndex uint64
	for {
		version, err := s.loadVersion(name)
		if err != nil || !version.Exists() || version.Digest == cachedDigest {
			return Object{Name: name, Version: version}, err
		}
		if version.Index == missingIndex {
			return Object{}, fmt.Errorf("object %q has no body at log index %d", name, version.Index)
		}
		value, err := readValue(s.disk.database, s.encodeIndexKey(version.bodyKind, version.Index))
		if err != nil {
			return Object{}, err
		}
		if value != nil {
			return Object{Name: name, Version: version, Body: value[len(value)-int(version.Size):]}, nil
		}
		missingIndex = version.Index // The object was overwritten between the two reads.
	}
}

// ListObjects returns, in order of name, up to limit objects whose names start
// with prefix and follow afterName.
func (s *Shard) ListObjects(prefix, afterName string, limit int) ([]Object, error) {
	const firstVisibleName = "\x01"
	var objects []Object
	err := s.scanVersions(max(prefix, afterName+"\x00", firstVisibleName), prefix, func(name []byte, version Version) bool {
		objects = append(objects, Object{Name: string(name), Version: version})
		return len(objects) < limit
	})
	return objects, err
}

// ReadChanges returns, in order of name from firstName on, the objects that
// entries after afterIndex wrote. It stops after about maxBytes, and returns no
// objects at the end of the shard.
func (s *Shard) ReadChanges(afterIndex uint64, firstName string, maxBytes int) ([]Object, error) {
	var objects []Object
	err := s.scanVersions(firstName, "", func(name []byte, version Version) bool {
		if version.Index > afterIndex {
			objects = append(objects, Object{Name: string(name)})
			maxBytes -= len(name) + int(version.Size)
		}
		return maxBytes > 0
	})
	for index := 0; index < len(objects) && err == nil; index++ {
		objects[index], err = s.loadObject(objects[index].Name, Digest{})
	}
	return objects, err
}

// scanVersions visits the names from firstName on that start with prefix, until
// visit returns false. Names are UTF-8, so they never contain the byte 0xff.
func (s *Shard) scanVersions(firstName, prefix string, visit func(name []byte, version Version) bool) error {
	endName := prefix + "\xff"
	iterator, err := s.disk.database.NewIter(&pebble.IterOptions{
		LowerBound: s.encodeKey(kindVersion, min(firstName, endName)),
		UpperBound: s.encodeKey(kindVersion, endName),
	})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key()[3:], decodeVersion(value)) {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}
