package directory

import "slices"

// routeTable is an immutable copy of what a Directory knows. It shares the start keys of each page.
type routeTable struct {
	pageStarts []string
	pages      []*page
	// headStarts has nil for each page that has not been loaded.
	headStarts [][]string
}

// findStart returns the result of Directory.FindStart, or the page that this needs.
func (t *routeTable) findStart(p Position) (start string, unloaded *page) {
	index := findFloor(t.pageStarts, p)
	if starts := t.headStarts[index]; starts != nil {
		return starts[findFloor(starts, p)], nil
	}
	return "", t.pages[index]
}

func (d *Directory) getRoutes() *routeTable {
	if routes := d.routes.Load(); routes != nil {
		return routes
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	routes := &routeTable{slices.Clone(d.descriptor.starts), slices.Clone(d.pages), make([][]string, len(d.pages))}
	for index, known := range d.pages {
		if !known.loadedAt.IsZero() {
			routes.headStarts[index] = known.starts
		}
	}
	d.routes.Store(routes)
	return routes
}
