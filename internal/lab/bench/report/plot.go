package report

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// Dimensions in pixels.
const (
	plotWidth, panelHeight                           = 800, 300
	marginLeft, marginRight, marginTop, marginBottom = 70, 100, 40, 50
	maxTickCount                                     = 6
	// maxPlottedLatency, in milliseconds, is where slower and failed operations are drawn.
	maxPlottedLatency = 2000
)

var seriesColors = []string{"#0072b2", "#d55e00", "#009e73"}

// panel is a line chart whose series share their x values.
type panel struct {
	title, xLabel string
	seriesNames   []string
	xValues       []float64
	// rows[i][j] is the value of series j at xValues[i].
	rows [][]float64
	// phases are marked at their start, in seconds on the x axis.
	phases      []PhaseReport
	marksPoints bool
}

func (p *panel) addRow(x float64, values ...float64) {
	p.xValues, p.rows = append(p.xValues, x), append(p.rows, values)
}

func newLatencyPanel(r *Report, name, xLabel string, seriesNames ...string) panel {
	title := fmt.Sprintf("%s, %d instances: %s latency (ms, clipped at %d)", r.Workload, r.InstanceCount, name, maxPlottedLatency)
	return panel{title: title, xLabel: xLabel, seriesNames: seriesNames}
}

func clipLatency(milliseconds float64) float64 { return min(milliseconds, maxPlottedLatency) }

// PlotTimeline returns an SVG image of an operation's latency and rate per second.
func PlotTimeline(r *Report, name string) string {
	const xLabel = "seconds from the start of the warm-up"
	latency := newLatencyPanel(r, name, xLabel, "p50", "p99")
	rate := panel{title: name + " per second", xLabel: xLabel, seriesNames: []string{"answered", "failed"}}
	for _, point := range r.Timeline {
		if operation, exists := point.Operations[name]; exists {
			latency.addRow(float64(point.Second), clipLatency(operation.P50), clipLatency(operation.P99))
			rate.addRow(float64(point.Second), float64(operation.RatePerS), float64(operation.ErrorCount))
		}
	}
	latency.phases, rate.phases = r.Phases, r.Phases
	return renderPanels(latency, rate)
}

// PlotLoad returns an SVG image of an operation's latency and throughput against
// its offered rate, with one point for each of periods. r provides the title.
func PlotLoad(r *Report, periods []PhaseReport, name string) string {
	getOfferedRate := func(p PhaseReport) float64 { return computeRatio(float64(p.Operations[name].Count), p.DurationSeconds) }
	xLabel := "offered " + name + " per second"
	latency := newLatencyPanel(r, name, xLabel, "p50", "p99", "p99.9")
	rate := panel{title: name + " per second", xLabel: xLabel, seriesNames: []string{"answered"}}
	for _, p := range slices.SortedFunc(slices.Values(periods), func(a, b PhaseReport) int { return cmp.Compare(getOfferedRate(a), getOfferedRate(b)) }) {
		operation := p.Operations[name]
		latency.addRow(getOfferedRate(p), clipLatency(operation.P50), clipLatency(operation.P99), clipLatency(operation.P999))
		rate.addRow(getOfferedRate(p), operation.RatePerS)
	}
	return renderPanels(latency, rate)
}

// PlotBills returns an SVG image of an operation's latency against the monthly bill, with one point for each report.
func PlotBills(reports []Report, name string) string {
	latency := newLatencyPanel(&reports[0], name, "$1,000 per month at full load", "p50", "p99", "p99.9")
	latency.marksPoints = true
	for _, r := range slices.SortedFunc(slices.Values(reports), func(a, b Report) int { return cmp.Compare(a.USDPerMonth, b.USDPerMonth) }) {
		operation := r.Operations[name]
		latency.addRow(r.USDPerMonth/1000, clipLatency(operation.P50), clipLatency(operation.P99), clipLatency(operation.P999))
	}
	return renderPanels(latency)
}

func renderPanels(panels ...panel) string {
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+
		"\n"+`<rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, panelHeight*len(panels))
	for index, p := range panels {
		fmt.Fprintf(&svg, `<g transform="translate(0 %d)">`+"\n", index*panelHeight)
		p.renderPanel(&svg)
		svg.WriteString("</g>\n")
	}
	return svg.String() + "</svg>\n"
}

// getTicks returns round numbers from 0 to at least the maximum of values.
func getTicks(values []float64) []float64 {
	maximum := slices.Max(append([]float64{1}, values...))
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/maxTickCount)))
	multiples := []float64{1, 2, 5, 10}
	step := magnitude * multiples[slices.IndexFunc(multiples, func(m float64) bool { return m == 10 || m*magnitude*maxTickCount >= maximum })]
	ticks := []float64{0}
	for ticks[len(ticks)-1] < maximum {
		ticks = append(ticks, step*float64(len(ticks)))
	}
	return ticks
}

func (p *panel) renderPanel(svg *strings.Builder) {
	const left, right, top, bottom = marginLeft, plotWidth - marginRight, marginTop, panelHeight - marginBottom
	xTicks, yTicks := getTicks(p.xValues), getTicks(slices.Concat(p.rows...))
	getX := func(value float64) float64 { return left + value/xTicks[len(xTicks)-1]*(right-left) }
	getY := func(value float64) float64 { return bottom - value/yTicks[len(yTicks)-1]*(bottom-top) }
	writeText := func(x, y float64, anchor, color, text string) {
		fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
	}
	writeText(left, top-16, "start", "black", p.title)
	writeText((left+right)/2, bottom+36, "middle", "#555", p.xLabel)
	for _, tick := range xTicks {
		writeText(getX(tick), bottom+18, "middle", "#555", fmt.Sprintf("%.6g", tick))
	}
	for _, tick := range yTicks {
		fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#ddd"/>`+"\n", left, getY(tick), right)
		writeText(left-8, getY(tick)+4, "end", "#555", fmt.Sprintf("%.6g", tick))
	}
	for _, phase := range p.phases {
		// The rotated label fits beside the line of a short phase.
		fmt.Fprintf(svg, `<path d="M%.1f %dV%d" stroke="#999" stroke-dasharray="3"/>`+"\n", getX(phase.StartSeconds), top, bottom)
		fmt.Fprintf(svg, `<text transform="translate(%.1f %d) rotate(90)" font-size="10" fill="#555">%s</text>`+"\n",
			getX(phase.StartSeconds)+2, top+2, html.EscapeString(phase.Name))
	}
	for series, name := range p.seriesNames {
		fmt.Fprintf(svg, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, seriesColors[series])
		for index, x := range p.xValues {
			fmt.Fprintf(svg, "%.1f,%.1f ", getX(x), getY(p.rows[index][series]))
		}
		svg.WriteString(`"/>` + "\n")
		for index := 0; p.marksPoints && index < len(p.xValues); index++ {
			fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`+"\n", getX(p.xValues[index]), getY(p.rows[index][series]), seriesColors[series])
		}
		writeText(right+12, top+float64(16*series+4), "start", seriesColors[series], name)
	}
}
